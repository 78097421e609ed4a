# Missing keys delayed the substitution of silent holders until the cut

Status: fixed

**Found by** a model-run tester of the fault scenarios.

**How it showed.** In `scenarios/faults/old-disks.toml`, 3 of 10 full nodes publish, return with old disks and abstain. Two labs without a fault were `rejected` in that round:
each update had verdicts of all seven other full nodes and no refusal, but too few endorsements of one stripe.

| Build | Real runs that lost an update in that round | Simulated seeds that did |
|---|---|---|
| dfec6be | 1 of 12 | 0 of 60 |
| Before the fix | 2 of 12 | 0 of 60 |
| With the fix and earlier approvals (e29e055) | 0 of 48 | |
| With the fix | 0 of 36 | |

The ports of a real run are part of its network id, so the ring can differ between runs. The simulator's audit endorses every piece at once, so it lacks cause 1.
One of the 48 runs failed in round 9 instead, while 12 networks and a test suite shared 6 cores: a header that was signed 0.8 s before the closing was `missing`, and its lab got 409 `late`.

**Cause.** The period is 8 s, and the cut comes 2.78 s after the closing.

1. The audit defers an endorsement until the approval if the node has only one piece of the update, or a sparse or suspicious one. Four of the ten nodes hold one stripe.
   With them and the three abstaining nodes, the median holder had endorsed nothing, so no holder lagged and no node substituted.
2. The approvals waited 2 s for the keys of the three nodes, which were lost with their disks. That left 0.74 s, and detecting a silent holder takes 0.67 s.
3. Substitutes still fetched most pieces in time, as relays, which they do at any rank. That rule omitted stored pieces, so the update that lacked an endorsement was the substitute's own.

**Fix.** In the second half of the grace period a node audits, at any rank, a stored piece that lacks enough endorsements. That removes cause 3.

**Failed attempts.** Auditing stored pieces at any rank in the first half too failed `TestEarlyRoundWaitsForSlowLabsOnlyUntilItsDeadline` and `TestConfirmedUpdatesAreTimelyOnSaturatedCPUs`.
Starting the approvals 0.7 s after the closing [changed the verdicts on other labs](bug-early-approvals-change-verdicts.md), and was reverted.

**Limit.** Causes 1 and 2 remain, but since [a later fix](bug-uneven-updates-miss-short-grace.md) substitutes fetch before the approvals.

**Test.** `TestStoredPieceWithoutEnoughEndorsementsIsAuditedAtAnyRank`.
