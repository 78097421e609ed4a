# Replacing disks one at a time deleted the rollback checkpoints

Status: fixed

**Found by** a model-run tester of upgrades and recovery procedures.

**Symptom.** After each of four full nodes had recovered from a lost disk, no node had a checkpoint for `model rollback`.

**Cause.** Of missing files, a node fetched only checkpoint 0.

**Fix.** A full node derives the checkpoints and aggregates that retention keeps, and fetches those that it lacks. It spends at most half of its budget at one
peer, so that new aggregates are never refused: two checkpoints at once, then one per 8 rounds and one per 20 minutes. Small models count in units of 16 MiB. A
file that nobody supplies is retried with a backoff.

**Test.** `TestModelsSurviveTheReplacementOfEveryDisk`, `TestBackfillCandidatesIncludeEveryRetainedCheckpoint`.
