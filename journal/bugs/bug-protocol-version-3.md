# A network of protocol version 3 keeps three bugs

Status: fixed

**Found by** model-run testers of the core, the audit and voting.

| Bug, with its symptom and cause | Test |
|---|---|
| [A withdrawn skip halts a round](bug-withdrawn-skip-halts-round.md) | `TestRoundFinishesAlthoughASkipFollowsWithdrawnRequests` |
| [A trainer with a fixed seed stalls](bug-deterministic-trainer-stalls.md) | `TestNetworkOfAnEarlierVersionTrainsOnlyAfterItsVote` |
| [Identical updates are both paid](bug-late-identical-update-paid.md) | `TestTableAcceptsOneOfIdenticalUpdates` |

**Fix.** Each fix changes signed bytes or validity rules, so a network of version 3 kept the bugs while it trained. A node now trains only under
the newest version, and an earlier network accepts no update until it [votes for it](../../CHANGELOG.md#upgrade-a-running-network). The skip notices of version 3 are deleted.
