# At a short period, crashes cost connected labs their uneven updates

Status: fixed

**Found by** a model-run tester of the core.

**How it showed.** 10 full and 4 light nodes ran as real processes, with a period of 12 s and round trips of 160 ms. Every update had one large value. A light lab with 7 of the weight of 20
was killed after its publish, and 3 full nodes were killed too. Connected labs got a 202 and were `rejected` without any refusal: 26 of 220 updates in three runs, and 0 of 90 in a later one.
None was lost with even updates (of 90), if the light lab stayed up (of 90), or at a period of 30 s (of 50).

**It became more frequent through the [fix of early approvals](bug-early-approvals-change-verdicts.md).** A build before that fix lost 6 of 220. These samples are small, and the losses cluster by round.

**Cause.** With at most twice the attackers' weight audited, the audit gives no approval and endorses no uneven update before `Flush`. That waits for the crashed lab's restart,
until `ApprovalLead` before the end of the grace period. At this period about 1.1 s remain, but a further substitution can take `HolderTimeout` plus `Feedback`, about 1.4 s.

These runs of one round used whole nodes in virtual time, with round trips of 200 ms and the three adjacent full nodes whose crash caused the most losses.

| Variant | Runs with a lost update |
|---|---|
| Unchanged | 21 of 22 |
| Even updates; the light lab stays up; a period of 30 s | 0 of 22 each |
| `Flush` in place of `FlushApprovals`, as before the fix of early approvals | 10 of 20 |
| Uneven updates are endorsed from `FlushApprovals` on | 14 of 24 |
| `Flush` at the latest 1.5 s before the end of the grace period | 0 of 20 |

A trace showed that no substitute fetched anything for the first 3 s after the closing. The median holder had endorsed nothing, which counts as a busy network.
The exception for the second half of the grace period needed `FlushApprovals`, which waited for the crashed lab too. Sparse and single pieces also wait for the approval, with the same result.

**Fix.** In the second half of the grace period, a node whose audit waits only for updates without a key or an offer no longer takes the network for busy.
So the substitutes have their pieces at the final judgement. The times of the audit are unchanged: the last variant would shorten the wait for a paused lab, on which the fix of early approvals depends.

| Runs | Before | After |
|---|---|---|
| Virtual time, periods of 8 to 15 s, uneven or sparse updates, a crashed lab of weight 1 or 7, five sets of crashed full nodes: runs with a lost update | 12 of 320 | 0 of 320 |
| The tester's case on real processes, one run each: updates lost | 5 of 90 | 0 of 90 |
| `localnet` with a period of 8 s, one of 4 full nodes `silent` and two labs with `stagger_keys`: runs in which a full node lost its own update | 6 of 66 | 0 of 76 |

**Cost.** In such a round more substitutes than needed fetch the unendorsed pieces. That traffic was not measured.

**Tests.** `TestSubstitutesFetchWhileTheAuditWaitsForACrashedLab` and `TestConnectedLabsAreAcceptedAfterAHeavyLabAndFullNodesCrash`.
Without the fix the first fails, and so did 8 of 10 runs of the second's case, which it therefore repeats ten times.
The case of `TestAuditFinishesInTimeForASubstitution` that required the timing of the last variant was removed.
