# The loss of other weights was shown as the certified model's

Status: fixed

**Found by** the clients, and one of Hugging Face models.

**Symptom.** Under Lightning, `validate(ckpt_path=...)` after `fit()` and weight averaging both replaced the reported loss.

**Cause.** Only a step cleared `has_certified_weights`.

**Fix.** That property now also compares 256 values of each tensor with those of the last load, on its own rank, and the callback reads it after each
validation batch.

**Test.** `test_lightning_stops_at_end_of_run_and_reports_no_other_weights` in `python/tests/test_frameworks.py`.
