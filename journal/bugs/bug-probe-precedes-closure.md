# Under Lightning the probe is the gradient of another model

Status: fixed

**Found by** a model-run tester.

**Symptom.** Its median cosine with the first gradient on the certified model was 0.02, against 1.0 in a plain loop.

**Cause.** The step's pre-hook read the gradients, but Lightning computes them in the step's closure.

**Fix.** The hook wraps the closure, and reads them after it.

**Test.** `test_gradients_are_observed_after_closure`.
