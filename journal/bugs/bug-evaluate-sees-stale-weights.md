# `evaluate` computed with cached earlier weights

Status: fixed

**Found by** the clients.

**Symptom.** With the step inside `torch.autocast`, or with LeViT's cached biases, the node showed a wrong loss for the certified model.

**Cause.** A load left autocast's cache of casts, and the mode was restored by assignment, without `train()`.

**Fix.** Every load clears that cache, and the mode is restored through `train()`.

**Test.** `test_evaluation_inside_autocast_uses_certified_weights` and `test_modes_are_restored_through_train` in `python/tests/test_evaluation.py`.
