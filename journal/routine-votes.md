# Recipes, long proposals and delegation

## A voted recipe

**Problem.** The genesis file fixed the recipe, so fine-tuning needed a new network.

| Option | Why not |
|---|---|
| Vote on its hash, and fetch the file | Approvers must first fetch and pin it, as for a rollback. A node could open a round without its recipe |
| **Put the text into the amendment** | Chosen: no new transfer, file or failure. The text must be UTF-8 and fit 128 KiB, and every later document repeats it |

A vote that passes after its stated round applies at once. Refusing it would make a change's validity depend on the round, which no other rule does.

## 128 KiB

600 full nodes with addresses and weights need over 100 KiB. The larger limit broke three bounds that rested on 16 KiB:

| Bound | At 128 KiB | Fix |
|---|---|---|
| Faulty sponsors' share of the pool | Eight times the bytes | A proposal counts once per 16 KiB |
| The TOML decoder, whose time is quadratic in the number of keys | Not run unbounded | A linear pass counts key paths first |
| Its allocations | 156 MB for 43,000 empty tables | That pass counts tables too. The costliest text then takes 0.06 s |

*Wrong guess:* that the sponsor's limit could come before the size check, as it did. It dropped an oversized proposal silently, so its sender was not disconnected.

A simulated round of 150 full nodes that agreed on 600 labs took 1.54 s, against 1.56 s without a change (one seed). `roster weights` no longer trims its proposal, because 4,096 weights fit.

## Delegation

| Option | Why not |
|---|---|
| A signed delegation that counts in the quorum | A new validity rule, and a revocation races with the approvals that cite it |
| **The node signs an ordinary approval when its delegate has** | Chosen. A revocation is local and immediate. The delegator's node must be running |

The scopes list what is routine, and an amendment is covered only if nothing remains after removing that. A key of a later version is therefore not routine by default.

*Wrong guess:* that any duration is routine. With a period of 100 ms a delegate could make labs with real training steps `missing`, and so inactive. With 24 hours it could delay the vote against itself.
A bound relative to the present value can be applied repeatedly, so the range is fixed at the delegation.

## Losing the quorum

Certificates hold the first quorum of signatures, and dial errors cover only neighbours, so neither says who is down. A full node counts the creators without an event in two consecutive DAGs.

No rule lets a minority continue the same network: it cannot tell a loss from a partition. `genesis successor` founds a new one instead. Its genesis file depends only on certified
state and the flags, so the survivors need to exchange no file, and compare one hash.

The first version made founders of the joining labs. With 600 of them that had not started, the successor accepted "4 of the 302 updates required". It now leaves them to a vote.
It also wrote each moved address into `peer_addresses`, which hid that lab's next move. It now does so only if every full node has moved.
