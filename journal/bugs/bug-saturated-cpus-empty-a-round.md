# Saturated CPUs emptied a round

Status: specified as a limit in [the guarantees](../../docs/guarantees.md#overload)

**Found by** a model-run tester of scale.

**Symptom.** 600 real full nodes on 32 cores decided a round 74 s after its deadline, and accepted none of 386 timely updates.

**Cause.** Nodes took the delay of their own CPU for a fault of a peer or a link, and reacted with more work.

| Reaction | Evidence | Rule above a lag of 30 ms |
|---|---|---|
| Deadlines differed, so every node asked a quorum for samples, and repeated each call that took over 1.5 s | TLS handshakes took 17 and 25% of the CPU time in two runs | A contradiction starts no query, a slow sample counts, and queries have a window of 4 calls |
| The download rate counted as the link rate, which shrank the request windows, also in the next round | 0.14 instead of 8 Mbit/s | The rate is not measured, and the uplink is not congested |
| Requests, uploads and repairs timed out and were repeated, partly on new connections | 40% of the gossip items were duplicates | Those timeouts grow with the lag, and transfer steps are rarer |
| Holders lagged after 1.5 s, and substitutes displaced their own pieces | 40 events per node instead of 6 | Only a holder without any progress lags |

The grace period also ended while verdicts were still arriving. Above a lag of 10 ms it now continues while most creators give new verdicts and most updates are unresolved.

**Result.** 300 real full nodes on 8 cores of a shared machine, one thread each. Each row is one run, and the first three rules were measured only together.

| Code | Round 1 | Round 2 |
|---|---|---|
| The rule for holders alone, with `--trace` | 300 accepted, sync time 62 s | 184 accepted, 178 s |
| The same, without `--trace` | No decision 60 s after the deadline | Not reached |
| All rules | 300 accepted, 27 s | 300 accepted, 29 s |

**Cost.** On saturated CPUs a failed holder, source or lab is given up later, by up to 9 s per timeout, and a late deadline is corrected only once the lag falls.
A round that would have been emptied can take 16 grace periods, which exceeds promise 4.

**Tests.** `TestOnSaturatedCPUsOnlyAHolderWithoutProgressLags`, `TestSaturatedCPUCountsAsNeitherASlowLinkNorAFailedSource`,
`TestSaturatedNodeDefersTheClockQuery` and `TestOverloadExtendsTheGracePeriodOnlyWhileVerdictsArrive`.

**Second cause.** In the simulator, 19 full nodes at `cpu_speed = 0.001` with a period of 30 s still emptied most rounds. Their lag was mostly 0: if each batch of the event loop is longer
than a gossip tick, the tick is due when it is armed, and is never late. Above 30 ms the lag of catch-up's periodic timer now counts too. An overloaded node also waits for 16 grace periods instead of four.

| Seeds 1 to 10 | Emptied rounds of 40 | Rejected updates | Mean time to the decision |
|---|---|---|---|
| Before | 31 | 852 of 1,121 | 91 s |
| After, with the [fix for queued headers](bug-headers-late-on-saturated-hosts.md) | 0 | 0 of 1,211 | 60 s |

The tests are `TestLowestCPUSpeedDoesNotEmptyARound` and `TestPunctualGossipTicksHideNoSaturation`.

**Not measured:** 600 full nodes have not been run with all rules. `TestSaturatedNetworkLosesNoTimelyUpdate` has that scenario.
The simulated decisions take up to 70 s, and 44 updates are `missing`. No rule can finish work that the CPUs cannot do in 60 s, so that speed is below the floor of promise 4.
