# After a release of the requests to skip, returned data did not finish the round

Status: fixed

**Found by** model-run testers of the core and of the operator's tools.

**Symptom.** Two operators ran `skip`, `recompute` and `skip`, and the data returned. Their nodes computed the model but did not sign it, and `stall_reason` asked for a
further skip that no node could request.

**Cause.** Only in the first attempt did a node propose to resume by itself, so that faulty nodes could not release the requests again and again.

**Fix.** A node whose request withholds its first model proposes that in any attempt, and a node that has signed one joins once. The stall reason names `model recompute`.

**Test.** `TestReturnedPieceFinishesTheRoundAfterARelease`, `TestFaultyNodeCausesAtMostOneRelease`.
