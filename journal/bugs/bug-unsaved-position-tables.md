# No Marian model could start

Status: fixed

**Found by** the clients.

**Symptom.** `Lab()` raised `ModelMismatchError` for the directory that had founded the run.

**Cause.** `save_pretrained` omits the sinusoidal position tables, and `from_pretrained` gives them `requires_grad`.

**Fix.** A tensor that the model's class does not save stays local for as long as it gets no gradient.

**Test.** `test_position_tables_that_are_not_saved_stay_local` in `python/tests/test_directories.py`.
