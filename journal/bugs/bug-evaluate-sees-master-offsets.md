# A checkpoint from `evaluate` had zeros for the optimizer's master weights

Status: fixed

**Found by** a model-run tester of the clients.

**Symptom.** With `torch.optim.ASGD`, the saved state `ax` had norm 0 beside weights of norm 3.27.

**Cause.** During a load such state holds only its offset from the parameters, and the evaluation was part of the load.

**Fix.** The evaluation follows it. The state then belongs to the local weights, which with overlap are a few steps beyond the certified ones.

**Test.** `test_evaluation_sees_weights_in_optimizer_state` in `python/tests/test_evaluation.py`.
