# A test's ranks race on their checkpoint directory

Status: fixed

**Found by** CI, in `test_job_publishes_and_stops_in_training_and_in_wait` with `Trainer` on two ranks.

**Symptom.** One rank raised `FileNotFoundError: 'checkpoints'` after the job had published and stopped correctly.

**Cause.** The test ran two jobs in one directory, so each rank removed `checkpoints` after it had looked for a checkpoint there. The faster rank removed it between the other's `is_dir` and `scandir`.

**Fix.** Each job has its own directory, and nothing is removed. The assertion is unchanged, and is now stricter: a rank can no longer hide a checkpoint from the other.

**Cost.** None.
