# The end of the run overtakes an approved rollback

Status: fixed

**Found by** a model-run tester, on real processes.

**Symptom.** A quorum approved a rollback and then the end. In half of all cases the run ended on the model from before the rollback.

**Cause.** A round agrees on the approved change with the lowest digest, and the end makes all others expire.

**Fix.** A change that ends all proposals ranks last, in the vote too, so a faulty node cannot put it first. A node refuses to sign an approval that conflicts with a proposal that has its quorum.
The end takes one round longer for each approved change.

**Test.** `TestEndOfTheRunFollowsTheApprovedChanges` and `TestEndOfTheRunLosesToAnyOtherChange`.
