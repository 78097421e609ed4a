# `close()` left NaN weights instead of the carried ones

Status: fixed

- **Found by:** a model-run tester of the clients.
- **How it showed:** A lab carried three unmoved rounds, had one NaN batch, and closed with `close_timeout=1`. The module kept NaN weights, and the backup of the three rounds was discarded.
- **Cause:** If the model had never moved, `close()` kept the lab's weights without the checks of a load.
- **Fix:** If they are not finite, or the last update was refused, it restores the carried weights, or else the certified ones.
- **Test:** `test_close_before_end_of_round_leaves_no_diverged_weights` in `python/tests/test_divergence.py`.
