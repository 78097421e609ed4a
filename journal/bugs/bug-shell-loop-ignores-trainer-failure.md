# The documented shell loop uploads the previous update if the trainer fails

Status: fixed

- **Found by:** a model-run tester of the clients, by reading.
- **How it showed:** After `my-trainer` had failed, the loop uploaded whatever `update.safetensors` held from an earlier round.
- **Cause:** It ignored the exit code.
- **Fix:** The loop exits with 1.
- **Test:** `test_documented_shell_loop_ends_if_trainer_fails` in `python/tests/test_connection_faults.py`, on real nodes.
