# A vote to end the run does not cancel the rollback that it names

Status: fixed

**Found by** a model-run tester, on real nodes, before the release of version 6.

**Symptom.** A quorum approved `--set state=ended --cancel ROLLBACK`. The approved rollback took effect, and then the run ended.

**Cause.** Version 6 ranks the end after every other approved change, also after one that it cancels.

**Fix.** A node refuses such a proposal, and says to cancel in a separate one first.

**Test.** `TestOnlyAChangeThatCanPrecedeAnApprovedOneMayCancelIt`.
