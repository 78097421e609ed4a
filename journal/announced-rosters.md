# Removed full nodes learn the later rosters

**Problem.** A removed node accepts only the keys that it knows, and members refuse its own. Two bugs followed: [rotated keys](bugs/bug-key-rotation-ends-backfill.md) could not fetch the
checkpoints that only former full nodes held, and a [lab that was added again](bugs/bug-readded-lab-refused-after-handover.md) was told that its key is refused.

| Option | Why not |
|---|---|
| The removed node fetches the transitions | Members would accept a removed key, whose refusal is how a lab learns of its removal. It also fails once the full nodes have moved |
| Members that it knows send each transition before their keys change | Needs no exception in the handshake, but fails for good if the removed node is down during one vote |
| **Anybody may send it transitions, which prove themselves** | Chosen |

Only the last was built. The connection has its own ALPN protocol, so the handshake of members is unchanged, and the sender still authenticates the receiver.
It occupies a handshake's slot and time, and ends at the first invalid transition.

**Costs.** A former full node learns the later names, keys, addresses and settings, but no table or model. Full nodes dial its address for up to 720 rounds after each change,
about once in 15 s in all, and only if some member has got its key after the removal. A former full node that is down for all of those rounds still needs `bootstrap_file`.
