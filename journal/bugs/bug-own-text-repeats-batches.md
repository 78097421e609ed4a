# The tutorial's script repeats its batches after each restart

Status: fixed

**Found by** a model-run tester.

**Symptom.** With `--own-text`, the second job's first 60 batches were the first job's.

**Cause.** Every job had the `Trainer`'s default seed.

**Fix.** Each job draws a seed.

**Test.** `test_restarted_job_with_own_text_trains_other_batches`.
