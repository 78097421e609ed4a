# DeepSpeed's `round_robin_gradients` scrambles the weights

Status: fixed

**Found by** a model-run tester.

**Symptom.** With that option on two ranks, the loss of a trained model went from 2.6 to 6.2 at the first step, and the certified model had loss 31. Nothing raised. No release had this bug.

**Cause.** The client located master weights by `_hp_mapping`. DeepSpeed 0.20.4 builds that in the parameters' original order, but the option reorders the flat buffer. The tests read through `safe_get_full_fp32_param`, which has the same error.

**Fix.** A parameter is a view of the flat buffer, so its storage offset gives its position. `Lab()` also compares each located master weight with its parameter. A program may load weights after `deepspeed.initialize`, so a difference first leads to DeepSpeed's own `refresh_fp32_params`, and raises only if it remains. The comparison cannot tell parameters with equal values apart.

**Test.** `test_deepspeed_is_exact` with round-robin order, and `test_deepspeed_unknown_layout_is_refused`.

**Cost.** One pass over the master weights in `Lab()`.
