# A huge but finite local parameter costs more than one round

Status: fixed

**Found by** a model-run review of the [fix for NaN in local parameters](bug-local-parameter-stays-nan.md).

**Symptom.** With SGD and a local bias of 1e9, two consecutive updates were refused as `invalid_update`, on real nodes. With an infinite bias only the first was.

**Cause.** A load restores the local parameters only if one is not finite, also after a refused update.

**Fix.** After a refused update, a load or `close()` also restores them if one's largest magnitude exceeds both 1 and 10 times that of the last backup. It then resets their optimizers' state and their gradients.
If the newer backup has grown tenfold to over 100, as it can with overlap, it takes the older one. A refusal without growth restores nothing, so a smaller divergence stays. The thresholds are not measured.

**Tests.** `test_diverged_local_parameter_costs_one_round`, `test_local_parameter_is_restored_only_after_growth_and_refusal` and `test_close_before_end_of_round_restores_grown_local_parameter` in `python/tests/test_divergence.py`.
