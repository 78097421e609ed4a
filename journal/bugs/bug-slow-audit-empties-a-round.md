# A slow audit emptied a round

Status: fixed

**Found by** a model-run tester of the simulator's tests, which ran `TestConfirmedUpdatesAreTimelyOnSaturatedCPUs` with other seeds.

**Symptom.** Without a fault, all timely updates of a round were `rejected` on seeds 4, 10, 20 and 22.

**Cause.** An audit gives its approvals together. On slow CPUs the grace period ended when fewer than half of the full nodes had finished theirs.
The [rule for overload](bug-saturated-cpus-empty-a-round.md) did not apply: the audit runs outside the event loop, whose lag was below 1 ms at the cut.

**First fix.** While most updates are unresolved inputs of its own audit, a node does not cut by its timer until a quorum has finished its audit or cut, for up to four grace periods in all.
The correct nodes form that quorum alone, so faulty nodes and labs cannot prolong the wait. Faulty nodes can shorten it, but not below the grace period.

| Simulated, 4 rounds per seed | Emptied rounds before | After |
|---|---|---|
| `cpu_speed = 0.002`, seeds 1 to 24 | 4 | 0 |
| `cpu_speed = 0.002`, seeds 25 to 124 | 4 | 0 |
| `cpu_speed = 0.0015`, seeds 1 to 10 | 6 | 0 |
| `cpu_speed = 0.001`, seeds 1 to 10 | 33 | 31, from [another cause](bug-saturated-cpus-empty-a-round.md) |

At 0.002, single updates are still [`missing`](bug-headers-late-on-saturated-hosts.md). Seed 85 has one `rejected` update before and after the fix, and passes with `false_refusal_rate = 0`.

**Second case.** A model-run tester of that fix delayed each payload fsync on 7 real full nodes. A node counted as finished at its first approval, although its endorsements,
or those of substitutes, may need a later batch. "Most updates" also counted the labs that had not published.

**Second fix.** A finished audit has endorsed too, and "most" refers to the timely updates. A node also waits for three times the longest latency of its own audit, up to 16 grace periods in all.

| Period | fsync delay | Full nodes down | Accepted before | After |
|---|---|---|---|---|
| 16 s | 3 s | 2 | 0 of 8 | 8 in 2 runs |
| 16 s | 2 s | 2 | 2 of 8 | 8 in 2 runs |
| 16 s | 7 s | 0 | 0 or 1 of 10, in 2 of 5 runs | 10 in 3 runs |
| 120 s | 23 s | 2 | 0 of 8 | 8, 71 s after the deadline |
| 120 s | 46 s | 0 | 0 of 10 | 10, after 89 s |

The runs at 120 s used a draft that counted the latency in polls.

**Cost.** A round that would have been emptied can take 16 grace periods, which [exceeds promise 4](bug-slow-fsync-delays-decision.md).

**Limit.** A node with a fast audit does not wait for the second batch of slow substitutes, and no node waits for a minority of the updates.

**Tests.** `TestCutWaitsForAQuorumOfAudits`, `TestCutWaitsForEndorsementsOfASlowAudit`, `TestCutWaitsForFurtherBatchesOfASlowAudit`, `TestAuditLatencyRunsFromTheSubmissionOfAPieceToItsAudit`
and `TestSlowAuditDoesNotEmptyARound`.
