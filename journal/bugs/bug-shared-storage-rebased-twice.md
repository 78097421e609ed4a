# Parameters with one storage were rebased twice

Status: fixed

**Found by** a model-run tester of the clients.

**Symptom.** With `decoder.weight = nn.Parameter(encoder.weight.t())` and overlap, the module ended 0.27 to 0.51 from the certified model, after a step of 1.15.

**Cause.** Only a load of purely certified weights compared the result, and at the first one both tensors are still equal.

**Fix.** `save_model`, each load and each publish raise `ModelMismatchError` if two tensors that the network advances have an element in common.

**Test.** `test_parameters_with_common_elements_are_refused` in `python/tests/test_invariant.py`.
