# A slow first step made a punctual lab skip its first round

Status: fixed

- **Found by:** a model-run tester of the clients.
- **How it showed:** The first step took 32 s of a period of 60 s, and later ones 20 ms. The lab was `missing`, although 25 s were left.
- **Cause:** The first step's duration was the estimate for the second, and a deferral was final.
- **Fix:** Until the publish time, training continues and each step decides the deferral again.
- **Limit:** If the second step also ends after the publish time, the round is still skipped, and the steps are kept.
- **Test:** `test_compilation_in_first_step_neither_counts_nor_defers` in `python/tests/test_schedule.py`.
