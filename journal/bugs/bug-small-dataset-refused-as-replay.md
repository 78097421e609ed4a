# A lab with one epoch per round was refused as `replay`

Status: fixed

**Found by** a model-run tester of the audit on real models.

**Symptom.** At a learning rate of 2e-5, 11 of its 16 updates were refused.

**Cause.** Its updates differ by little more than their rounding, and the rule ignored whether that difference is training or noise.

**Fix.** A lab's own sources count half as much if the innovation has a signal of 3.2. Ten real nodes measured this on a Llama, over ten rounds:

| Lab | Residual | Signal | Refused |
|---|---|---|---|
| One epoch per round | 0.046 to 0.073 | 3.8 to 14 | 0 of 10 |
| Its own update again, with noise of 0.05 | 0.016 to 0.026 | 0.9 to 4.3 | 10 of 10 |
| With noise of 0.15 | 0.047 to 0.072 | 0.6 to 1.6 | 10 of 10 |

That run discounted by 40 instead of 10. The fix takes 20, which still passes the first row and is further from the second.

**Test.** `TestEpochsThatDifferLittleAreNoReplays`.
