# Stochastic weight averaging dropped the last steps of a model with batch normalization

Status: fixed

**Found by** the clients.

**Symptom.** Under Lightning, 80 of 180 steps were dropped as an overwrite.

**Cause.** That callback adds an epoch, and copies the average into the module at its start.

**Fix.** The Lab closes before that epoch.

**Test.** Weight averaging is now refused at the start: `test_options_that_replace_final_weights_are_refused` in `python/tests/test_frameworks.py`.
