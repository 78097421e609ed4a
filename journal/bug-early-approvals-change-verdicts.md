# A paused lab changes the verdicts on other labs

Status: open

The regression at short periods is fixed. The form with a pause beyond `ProgressTimeout` is open.

**Found by** a model-run tester of dispersal.

**How it showed.** On 4 full and 6 light nodes, light labs were paused at the closing. Their own updates were accepted.

- Four labs had similar updates, and one of them was paused. Two connected labs were `rejected`.
- One update was 1,024 times too large, and labs with 15 of the weight of 22 were paused. It was accepted.

| Build | Rounds that failed, in each case: period 8 s, pause 1.2 s | Period 2 minutes, pause 4 s |
|---|---|---|
| c924296 | 0 of 4 | 2 of 2 |
| e29e055 | 4 of 4 | 2 of 2 |
| With the fix | 0 of 4 | Not run |

**Cause.** The audit compares the updates that it has at `Flush`, and its verdicts are final. Without the late updates, `waiveSharedChecks` does not reach a third of the weight.
With at most a third of the weight, the typical norm is NaN, and the statistical checks pass.
The [fix for missing keys](bug-missing-key-delays-substitution.md) moved `Flush` from 2 s to 0.7 s after the closing at a period of 8 s.

**Fix.** That rule is deleted, so the approvals wait `ProgressTimeout` for a key again. The cost is less time to replace silent holders, which the linked entry measures.

**Open.** By default the approvals start 3 s after the closing, but an update is accepted until 5.25 s. Two rules were considered, and neither was implemented:

- Counting weight instead of labs in `flushAuditIfComplete` does not cover the similar updates, where the paused lab has a tenth of the weight.
- Waiting for `RestartTimeout` contradicts `TestApprovalsWaitForAPayloadFromItsHeaderOn`, and leaves still less time to replace silent holders.

**Tests.** `TestApprovalsWaitForAPausedLabAtAShortPeriod`. `TestApprovalsWaitForAPausedLabUntilRestartTimeout` is expected to fail. Both check the time of `Flush`, not the verdicts.
