# `Lab()` raises for a small NF4 or Intx weight

Status: fixed

**Found by** a model-run tester.

**Symptom.** QLoRA on a torchao base failed with `RuntimeError: .to() does not accept copy argument`. No release had this bug.

**Cause.** The backup of frozen local parameters of up to 2^18 values took any floating-point dtype for plain values.

**Fix.** Only plain tensors are backed up. `is_finite` does not read the others, so their backup was never restored.

**Test.** `test_frozen_local_weight_may_be_quantized`.

**Cost.** None.
