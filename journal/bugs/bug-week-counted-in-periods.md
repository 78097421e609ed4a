# Rollback checkpoints were deleted long before a week

Status: fixed

**Found by** a model-run tester of upgrades and recovery procedures, and one of roster changes.

**Symptom.** With a period of 6 hours and rounds that ended early, checkpoint 32 was gone after 10 s. A vote for a longer period deleted old checkpoints at
once.

**Cause.** The week was converted to rounds with the present period, which is only an upper bound on a round's duration.

**Fix.** The age limit is removed: the round numbers and `checkpoint_gigabytes` alone decide. File times were rejected, because a node reads no wall clock and a
restored file has no true age. A full node now keeps two more checkpoints for each doubling of the run beyond a week, within the same budget.

**Test.** `TestRoundsThatEndEarlyKeepTheirCheckpoints`.
