# A network of protocol version 3 keeps three bugs

Status: open

**Found by** model-run testers of the core, the audit and voting.

| Bug, with its symptom and cause | Test, which is expected to fail under version 3 and passes under 4 |
|---|---|
| [A withdrawn skip halts a round](bug-withdrawn-skip-halts-round.md) | `TestRoundFinishesAlthoughASkipFollowsWithdrawnRequests` |
| [A trainer with a fixed seed stalls](bug-deterministic-trainer-stalls.md) | `TestDeterministicTrainerIsAcceptedAfterAnUnmovedRoundInVersions3And4` |
| [Identical updates are both paid](bug-late-identical-update-paid.md) | `TestTableAcceptsOneOfTwoIdenticalUpdatesInVersions3And4` |

**Fix.** Each fix changes signed bytes or validity rules, so it applies only once the network [votes for version 4](../../CHANGELOG.md#upgrade-a-running-network).
