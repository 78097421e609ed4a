# A slow audit emptied a round

Status: open

**Found by** a model-run tester of the simulator's tests, which ran `TestConfirmedUpdatesAreTimelyOnSaturatedCPUs` with other seeds.

**Symptom.** Without a fault, all timely updates of a round were `rejected` on seeds 4, 10, 20 and 22.

**Cause.** An audit gives its approvals together. On slow CPUs the grace period ended when fewer than half of the full nodes had finished theirs.
The [rule for overload](bug-saturated-cpus-empty-a-round.md) did not apply: the audit runs outside the event loop, whose lag was below 1 ms at the cut.

**Partial fix.** While most updates are unresolved inputs of its own audit, a node does not cut by its timer until a quorum has finished its audit or cut, for up to four grace periods in all.
The correct nodes form that quorum alone, so faulty nodes and labs cannot prolong the wait. Faulty nodes can shorten it, but not below the grace period.

| Simulated, 4 rounds per seed | Emptied rounds before | After |
|---|---|---|
| `cpu_speed = 0.002`, seeds 1 to 24 | 4 | 0 |
| `cpu_speed = 0.002`, seeds 25 to 124 | 4 | 0 |
| `cpu_speed = 0.0015`, seeds 1 to 10 | 6 | 0 |
| `cpu_speed = 0.001`, seeds 1 to 10 | 33 | 31, which is [open](bug-saturated-cpus-empty-a-round.md) |

At 0.002, single updates are still [`missing`](bug-headers-late-on-saturated-hosts.md). Seed 85 has one `rejected` update before and after the fix, and passes with `false_refusal_rate = 0`.

**Open.** A model-run tester of this fix delayed each payload fsync on 7 real full nodes, at a period of 120 s. The round was empty with a delay of 23 s and two nodes down,
and with 46 s and none down. A node counts as finished at its first approval, although its endorsements may need a later batch. Waiting for submitted pieces too was not tried.

**Cost.** A round that would have been emptied can take four grace periods, which exceeds promise 4.

**Tests.** `TestCutWaitsForAQuorumOfAudits` and `TestSlowAuditDoesNotEmptyARound`. `TestCutWaitsForEndorsementsOfASlowAudit` is expected to fail.
