# Lightning with `min_steps` did not stop at the end of the run

Status: fixed

**Found by** a model-run tester of Hugging Face models.

**Symptom.** It trained to the end of the epoch, and reloaded the final model at every step.

**Cause.** Lightning ignores `should_stop` below its minima.

**Fix.** The callback also clears both minima.

**Test.** `test_lightning_stops_at_end_of_run_and_reports_no_other_weights` in `python/tests/test_frameworks.py`.
