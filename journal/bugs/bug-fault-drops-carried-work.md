# One NaN discarded the work of all earlier unmoved rounds

Status: fixed

**Found by** a model-run tester of the clients.

**Symptom.** After four rounds that did not move the model, a NaN in the fifth returned the lab to the initial model.

**Cause.** The carried work existed only in the module, and every fault loaded the certified weights.

**Fix.** After an unmoved round the client writes its snapshot to a temporary file, to which a fault returns.
At the third fault in a row it drops that work with a warning, because it may be their cause. A first version counted no NaN, and a tester found that a lab then diverged
from the same weights in every round. Cost: the training loop writes one copy of the weights to `TMPDIR` per unmoved round.

**Test.** `test_fault_keeps_work_of_earlier_unmoved_rounds`, `test_carried_weights_that_diverge_in_every_round_are_dropped` and
`test_carried_work_that_is_refused_again_and_again_is_dropped` in `python/tests/test_divergence.py`.
