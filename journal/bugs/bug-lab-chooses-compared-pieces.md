# A lab can choose the pieces that the audit compares

Status: fixed

**Fixed by** the [exact audit](../reputation.md#the-audit), which has no such check. `TestVerdictsDependOnNoOtherUpdateOfTheRound` replaces the tests below, and the rest of this entry describes the earlier audit.

- **Found by:** a review of the tests that the rule for [waiting for updates](../waiting-for-updates.md) replaced.
- **How it shows:** a holder audits whichever pieces of a starving update are complete. The audit compares each piece with the median of the others, so a lab that delays pieces chooses that median.
  On a fixed ring it can also get an approval before the check of a delayed piece. That follows from the code; no attack was run.
- **Cause:** in 0.4.0 `maySubmitEarly` required that only one primary piece was missing, and on a fixed ring that it was an audit piece. The condition was removed for an audit without this comparison, which was not adopted.
- **A failed attempt:** with the condition restored, one withheld piece takes `TestCheatingLabsDelayADrawnRoundLittle` to 11.6 s, where 8.9 s are allowed, and seed 3 of `TestLowestCPUSpeedDoesNotEmptyARound` has a rejected update. Neither was traced.
- **Test:** `TestPiecesAreNotAuditedWhileSeveralPrimaryOnesAreMissing`, expected to fail, and since removed.
