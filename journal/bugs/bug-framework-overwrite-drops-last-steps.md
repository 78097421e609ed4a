# Early stopping and weight averaging dropped the last steps

Status: fixed

**Found by** the clients.

**Symptom.** A short job published nothing, and ended with the initial weights.

**Cause.** The callbacks closed after the framework had replaced the weights, which counted as an overwrite.

**Fix.** The Trainer's callback also closes after an evaluation or a checkpoint that stops training. Lightning's closes before all other callbacks,
and restores the certified weights after them.

**Test.** `test_early_stopping_publishes_last_steps` and `test_lightning_reports_and_keeps_only_certified_weights` in
`python/tests/test_frameworks.py`. The second used to accept the loss of 10 steps.
