# Slow fsyncs on the full nodes delay a decision by over 60 s

Status: specified as a limit in [the guarantees](../../docs/guarantees.md#overload)

**Found by** a model-run review of the [fix for slow audits](bug-slow-audit-empties-a-round.md).

**Symptom.** In that fix's runs on real processes, payload fsyncs of 23 and 46 s gave a decision 71 and 89 s after the deadline. In the simulator, with 5 s for every fsync of 7 full nodes,
round 2 has no decision after 60 s, and round 3 also has two timely updates `missing`. With 1 s no promise is broken. The assumptions of promise 4 did not bound a disk's latency.

**Cause.** A node waits for slow audits for up to 16 grace periods, because a cut would reject their updates. The simulated delay also applies to the WAL, which is synced before each own event is sent.
In round 2 of the test, with fsyncs of 1, 2, 3, 4 and 5 s, node 0 has the decision 11, 19, 37, 53 and 99 s after its deadline event, and has signed 9 to 12 events.

**Attempts.** None since that fix. The earlier cut emptied the round. About ten of the fsyncs are sequential, and a node that sent an event before its fsync could fork after a power loss.

**Test.** `TestDecisionIsTimelyWithSlowFsyncsOnAllFullNodes` allows no violation at 1 s, which is the floor, and at 5 s only a late decision.
