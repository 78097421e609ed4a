# The model of a round belongs to the session that its decision names

## Problem

With the [certified handover](certified-handover.md), a replaced full node signed nothing in the round of its registration. If f nodes abstained in round r, and the last signer of model r
lost its disk with the only certificate, [the round stalled](bugs/bug-disk-lost-at-the-opening-stalls.md), although all nodes ran and decision r named f of the new processes.

## Options

| Rule | Verdict |
|---|---|
| The session that decision r names signs model r **too** | Unsafe. Its predecessor may still run, and sign the model while the successor requests the skip. The skip's proof needs one history of statements and requests per honest key |
| Open round r+1 only once a quorum holds the model certificate | One more dissemination in every round (derived, not built) |
| Only the process that drew the named session signs | Safe, but a restart of the successor after the deadline would bring the stall back (not built) |
| **Only a directory with the named session signs** | Built. No message or signed format changes |

## Rule

Let S be the session that decision r-1 names, and N the one that decision r names. Headers and events of round r need S, as before. Model statements and skip messages need N, and one of:

- the permission for notes under S. That is the ordinary case, in which N is S, and that of a restart, whose directory has both;
- the certificate of decision r, and no proof that the directory is old or copied. A process that did not draw N itself first registers with a quorum.

A decision names 0 for a key that it removes or replaces, and S then keeps the model. So does a round of a protocol version without sessions.

## Why it is safe

1. A model statement contains the decision's digest, which covers the sessions. A node sends skip messages only once it has the decision. So no process signs either before it knows N, and all know the same N, with or without the certificate.
2. A predecessor's directory lacks N, which the successor drew at random. It therefore has signed none of them and never will, however long it is frozen or cut off. This needs no reply and no timer.
3. A directory has N only if the process that drew N has written it, or it is a copy of that one. Two copies are separated as for any resumed round: their quorums share an honest node. A copy of a running node remains
   [case 1](../docs/internals/verification.md#signing-twice) of a second signature.
4. So one WAL holds all model statements and skip messages of an honest key, which is what the [proof against two certified models](../docs/internals/protocol.md#a-second-model-signature) assumes.
   It also holds the predecessor's notes that precede them, [without which the replay drops them](bugs/bug-successor-forgets-its-notes.md).
5. The successor signs no event and no header. Its attestations can share a sequence number with speculative ones of its predecessor. Notes are no evidence, both are true of the tables that they name, and a peer that keeps the other one has merely lost a message.

A predecessor that still runs may tell a restarting peer that its key has not signed the model. A key with two processes counts against f, as it did before.

**Cost.** A process that a decision supersedes no longer signs that round's model. It exited at that decision's certificate before, too.

## The bound that remains

**More than f full nodes that lose their disks in one round, before its decision, need an override.** No safe rule can avoid that at n = 3f+1. Take a set L of f+1 nodes with empty disks, and two sets of f others, B and C.

| Execution | What happened |
|---|---|
| 1 | L signed nothing before the losses. B is down. Progress requires that L and C decide a table T |
| 2 | Before the losses, L and B, which are a quorum, certified another table. B has reported it, and is cut off |

L and C receive the same messages in both, so they would certify T in the second, where no node is Byzantine. Waiting for B does not help: its nodes may be Byzantine, keep that certificate and deny it.
The same argument holds for the model, with the skip as the other value, if more than f nodes lose their disks after the deadline: decision r names none of their successors.
Both executions exceed the fault bound. A rule that continues in the first reverses a decision in the second, against promise 1, and the override leaves that choice to the operators.

**Not covered: n = 3f+2 and 3f+3.** A certificate that no honest node with a disk has signed needs `|L| + f` to be a quorum. For f+1 losses, and f+2 at n = 3f+3, it is not: 2 of 5, 2 or 3 of 6, and 15 or 16 of 45.
If every node with a disk reports what it has signed, each certified value shows there, so execution 2 can be told apart. The nodes stall nevertheless. A recovery would be a view change that waits for all of them, and was not designed.
At five full nodes and the churn below, it would concern nine of ten stalls (binomial).

A reported stall of 10 full nodes, each replaced with a probability of 10% per round, is such a case: four lose their disks in round 25, and f is 3. In the first 24 rounds up to three do, without an operator.

| Full nodes | Rounds with more than f losses, if each node is replaced with a probability of 10% (binomial) |
|---|---|
| 10 | 1 in 78 |
| 22 | 1 in 1,100 |
| 45 | 1 in 54,000 |

A replacement that returns after the deadline counts in the next round too, so these are lower bounds of the frequency.

## Checks

| Test | Result |
|---|---|
| `TestNoInterleavingOfProcessesSignsTwoModels`: the signer alone. An adversary orders all steps, chooses N, and delivers a decision before its certificate. No note reaches a peer | 1,000 seeds with 12,242 rounds: 3,099 models, 1,997 of them by a successor, and no second one. It is a random search, not an exhaustive one |
| `TestHandoversNeverSignTwice`, simulated, now also requires one signing host per model | 100 seeds with 856 further processes |
| `TestLastSignerThatLosesItsDiskStallsNoRound`, simulated: f of 1, 2 and 5, with empty and old disks | Stalls without the rule |
| `TestDiskThatIsLostAtTheOpeningOfTheNextRoundStallsNoRound`, real nodes in virtual time | Stalled before |

The simulator had delivered all that a killed node had sent. A power loss or a lost disk now drops the host's packets in transit.

**Found on the way.** A round that opened again, after a disk failure, got its permission one step before aggregation had the own notes of the WAL. With a computed model it could then sign despite its request to skip.
The permission now waits for them (`TestReopenedRoundSignsOnlyAfterTheOutputOfItsWAL`).
