# Each load overwrites the experts that rank 0 lacks

Status: fixed

**Found by** a model-run tester.

**Symptom.** With DeepSpeed's `ep_size = 2`, the distance of the two experts went from 2.5 to 0 at the first load, without an error.

**Cause.** Plain tensors with one name and shape counted as replicas, but DeepSpeed numbers its experts per rank.

**Fix.** `Lab()` raises for a tensor that is marked as an expert. For any other library, the ranks compare 64 values of each replica after the first step, and [before each update](bug-zero-head-hides-experts.md). Supporting these experts needs a founding model with all of them, which `save_model` of one rank is not.

**Test.** `test_experts_under_one_name_are_refused`.

**Cost.** Ranks that do not average their gradients in the first step, as in local SGD, now raise too.
