# With diverged copies, an unmoved round discarded the lab's work

Status: fixed

**Found by** a model-run tester of Hugging Face models.

**Symptom.** With a model of 128 MiB or more, the lab returned to the certified weights without a warning.

**Cause.** The client compared values to learn whether the model had moved, and writing two copies into one tensor always changed it.

**Fix.** It compares the certified model hashes, and does not download an unchanged model.

**Test.** `test_diverged_copies_keep_work_of_unmoved_round` in `python/tests/test_directories.py`.
