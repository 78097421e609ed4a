# One NaN batch discarded the previous round of a local parameter too

Status: fixed

- **Found by:** a model-run tester of the clients.
- **How it showed:** A local bias went from 0 to 3.15 in an accepted round. After a NaN batch in the next, it was 0.
- **Cause:** A regression from [restoring huge values](bug-huge-local-parameter-not-restored.md): any magnitude above 1 is over ten times zero, so the last backup counted as diverged.
- **Fix:** The older backup is taken only above a magnitude of 100.
- **Cost and limits:** A backup that has diverged to a smaller value is kept.
- **Test:** `test_refusal_keeps_local_parameter_of_previous_round` in `python/tests/test_divergence.py`.
