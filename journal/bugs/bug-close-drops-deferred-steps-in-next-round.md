# `close()` dropped deferred steps once the next round was open

Status: fixed

- **Found by:** a model-run tester of the trainers' fixes.
- **How it showed:** With `close_timeout=0`, a job whose first update was deferred logged "dropping 95 steps".
- **Cause:** `close()` cancelled the deferral before it looked for the next round, so the steps counted as having missed theirs.
- **Fix:** It cancels the deferral only if no newer round is open.
- **Test:** `test_close_publishes_deferred_steps_if_next_round_is_open`.
