# A node could not stop a trainer that ignores SIGTERM

Status: fixed

- **Found by:** an independent test of `jinhollow node -- TRAINER`.
- **How it showed:** The node outlasted five signals and its `--stop-timeout`. After SIGKILL to the node, the trainer kept running.
- **Cause:** The node waited for the trainer without a limit, and sent it only one signal.
- **Fix:** The second signal and `--stop-timeout` kill the trainer, and so does a failed node after 20 s. On Linux the death of the node sends it SIGTERM.
- **Test:** `test_trainer_ends_with_its_node` in `python/tests/test_deployment.py`. It does not cover the failed node.
