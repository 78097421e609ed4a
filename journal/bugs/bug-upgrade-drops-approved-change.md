# The vote to resume after an upgrade drops an approved rollback

Status: fixed

**Found by** a model-run tester, on real processes.

**Symptom.** During the pause of an upgrade, a quorum approved a rollback and then `state = "running"`. The run resumed on the old model without a warning.

**Cause.** `CheckAgreed` exempted a change that ends all proposals, because it ranks last. It does so only from version 6, and under version 5 every `roster propose` raises the version.

**Fix.** The check and the ranking share `IsRankedLast`. Under version 5, the second vote is refused until the first has taken effect.

**Test.** `TestCheckAgreedRefusesExactlyWhatEndangersAnApprovedChange`.
