# The Python client kept undone work if the node could not report the rollback

Status: fixed

- **Found by:** a model-run review of [`last_rollback_unknown`](bug-status-serves-outdated-rounds.md).
- **How it showed:** A round rolled the model back to its own base, and one status had `last_rollback_unknown`. The lab continued from its own weights, so its next update would contain the undone round's work.
- **Cause:** The client took a missing `last_rollback` as no rollback. It retried the ledger until the archive was readable, but then used the earlier status.
- **Fix:** The client polls until the status is complete before it opens the next round. A first load and a final load keep no steps, and do not wait.
- **Cost:** A slow archive delays the next model. An unreadable one already did.
- **Test:** `test_work_is_not_kept_while_last_rollback_is_unknown` in `python/tests/test_end_states.py`. It has real nodes, and edits one status response.
