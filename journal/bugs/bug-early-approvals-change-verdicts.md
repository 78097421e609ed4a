# A paused lab changed the verdicts on other labs

Status: fixed

**Found by** a model-run tester of dispersal.

**How it showed.** On 4 full and 6 light nodes, light labs were paused at the closing. Their own updates were accepted.

- Four labs had similar updates, and one of them was paused. Two connected labs were `rejected`.
- One update was 1,024 times too large, and labs with 15 of the weight of 22 were paused. It was accepted.

| Build | Rounds that failed, in each case: period 8 s, pause 1.2 s | Period 2 minutes, pause 4 s |
|---|---|---|
| c924296 | 0 of 4 | 2 of 2 |
| e29e055 | 4 of 4 | 2 of 2 |
| With the first fix | 0 of 4 | 2 of 2 |
| With both fixes | 0 of 4 | 0 of 2 |

**Cause.** The audit gave all its verdicts 3 s after the closing, but an update is accepted until 5.25 s. Without the late updates, `waiveSharedChecks` does not reach a third of the weight.
With at most a third of the weight, the typical norm is NaN, and the statistical checks pass.
The [fix for missing keys](bug-missing-key-delays-substitution.md) had also moved `Flush` from 2 s to 0.7 s after the closing at a period of 8 s.

**Fix.** The first fix deleted that rule. The second gives the audit two stages. `FlushApprovals` runs at the old time, and only approves. It waits until the audited updates have over twice the attackers' weight,
so that every typical value lies between honest ones. `Flush` runs once each absent update has had the time for a restart. It measures the population again, judges the remaining updates, and gives the refusals.

**Cost.** In a round with a withheld update, the refusals of the audit come after the restart timeout instead of 3 s. So do the approvals, if at most two thirds of the weight are audited.

**Limit.** An approval is not withdrawn, so an update near a bound can pass although the late updates would have moved that bound.

**Tests.** `TestLateUpdateWaivesACheckForEarlierUpdates`, `TestOversizedUpdateIsRefusedWithAnyNumberOfLateUpdates`, `TestUnevenUpdatesAreJudgedWithTheLateUpdates`, `TestApprovalsWaitForAPausedLabAtAShortPeriod`
and `TestAuditRefusalsWaitForASlowUploadUntilTheDeadlineOfAnEarlyRound`. `TestAuditRefusalsWaitForAPausedLabUntilRestartTimeout` replaces an expected failure that required all approvals to wait,
which contradicts `TestApprovalsWaitForAPayloadFromItsHeaderOn`.
