# DDP ranks that skip overflowing losses load no further model

Status: fixed

- **Found by:** reading the rule that counts a forward pass as a skipped step.
- **How it showed:** Finite weights made every loss infinite, and the loop skipped each step. The `Lab` never restored or loaded weights.
- **Cause:** Replicas may make different numbers of forward passes, so they cannot agree on a timeout there without risking a deadlock. They agree without a message only on weights that are not finite.
- **Fix:** A stalled rank waits up to 1 s for the others at a rendezvous in the job's store, whose outcome one `compare_set` decides. A rank that times out continues, and tries again at its next pass.
  That alone failed in one of two runs: an update that was late was never refused, so the weights stayed. A period of skipped steps now restores them,
  and the snapshot of a late update, which the node has not checked, is no longer a backup.
- **Test:** `test_replicas_that_skip_overflowing_losses_recover` in `python/tests/test_rank_failures.py`.
