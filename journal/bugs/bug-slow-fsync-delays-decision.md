# Slow fsyncs on the full nodes delay a decision by over 60 s

Status: specified as a limit in [the guarantees](../../docs/guarantees.md#overload)

**Found by** a model-run review of the [fix for slow audits](bug-slow-audit-empties-a-round.md).

**Symptom.** In that fix's runs on real processes, payload fsyncs of 23 and 46 s gave a decision 71 and 89 s after the deadline. In the simulator, with 5 s for every fsync of 7 full nodes,
round 2 has no decision after 60 s, and round 3 also has two timely updates `missing`. With 1 s no promise is broken. The assumptions of promise 4 did not bound a disk's latency.

**Cause.** A node waits for slow audits for up to 16 grace periods, because a cut would reject their updates. The simulated delay also applies to the WAL, which is synced before each own event is sent.
In round 2 of the test, with fsyncs of 1, 2, 3, 4 and 5 s, node 0 has the decision 11, 19, 37, 53 and 99 s after its deadline event, and has signed 9 to 12 events.

**Partial fix.** Three fsyncs have left the path from a publish to the model:

| Fsync | Now |
|---|---|
| Of the chunk file, between the keys and the verdicts | The file is synced within 250 ms of each write, so a transfer that ends before the closing needs none |
| Of the WAL for the decision | None. The archive has the decision before anything depends on it |
| Of the chunk file's directory, before the trainer saw the model | In the background |

Real processes, 7 full and 2 light nodes, the delay on the full nodes only, one run each. The later code also has the other changes of that time.

| Fsync; period | Before | After |
|---|---|---|
| 5 s; 2 minutes | Sync times of 81 and 62 s | 71 and 56 s |
| 1 s; 8 s | 16 to 18 s. No step after round 1, and 16 timely updates lost | 13 to 16 s. Every round steps, and no timely update is lost. One to three labs are late in each |

**Still a limit.** Eleven fsyncs remain sequential: the header, the deadline, the verdicts, the cut, the confirm, the decision signature, the decision, the model signature, the model, and two for the next WAL.
A node that sent a signature before its fsync could fork after a power loss. The event loop also waits for each, so a relay can add its own. With three of ten full nodes censoring, the simulation is no better than before:
at 5 s a model is up to 15 s late, and at 3 s with a period of 30 s the light labs still lose their updates.

**Not built:** an event loop that goes on during an fsync. Gossip, the signer and the reveal of keys all read the DAG, and each would have to ignore the own events that are not yet durable.

**Test.** `TestDecisionIsTimelyWithSlowFsyncsOnAllFullNodes` allows no violation at 1 s, which is the floor, and at 5 s only a late decision. `TestReceivedSegmentsAreSyncedBeforeTheirAudit` and `TestDecisionAfterTheDeadlineNeedsNoFsyncOfTheWAL` show the first two changes.
