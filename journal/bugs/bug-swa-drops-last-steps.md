# Stochastic weight averaging dropped the last steps of a model with batch normalization

Status: fixed

**Found by** the clients.

**Symptom.** Under Lightning, 80 of 180 steps were dropped as an overwrite.

**Cause.** That callback adds an epoch, and copies the average into the module at its start.

**Fix.** The Lab closes before that epoch.

**Test.** `test_stochastic_weight_averaging_with_batch_norm_publishes_last_steps` in `python/tests/test_frameworks.py`.
