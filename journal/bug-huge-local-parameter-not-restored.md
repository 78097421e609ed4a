# A huge but finite local parameter costs more than one round

Status: open

**Found by** a model-run review of the [fix for NaN in local parameters](bug-local-parameter-stays-nan.md).

**Symptom.** With SGD and a local bias of 1e9, two consecutive updates were refused as `invalid_update`, on real nodes. With an infinite bias only the first was.

**Cause.** A load restores the local parameters only if one is not finite, also after a refused update.

**Attempts.** None.

**Test.** `test_diverged_local_parameter_costs_one_round` in `python/tests/test_divergence.py` is expected to fail with the finite value.
