# A loss on a random pooler was not detected with `backward(inputs=...)` or after compilation

Status: fixed

- **Found by:** a model-run tester of the clients.
- **How it showed:** With `backward(inputs=...)`, or a compiled model that ran before `Lab` was created, each lab trained LoRA against a different random pooler. All updates were accepted, with only the initial warning.
- **Cause:** `PoolerGuard` needed the gradient of a leaf, which `inputs` excludes, and a forward hook, for which Dynamo does not recompile.
- **Fix:** The probe is an identity function on the path to the adapter's parameters, whose backward pass sets a flag. `Lab` resets the compiler when it adds the hook.
- **Rejected:** Giving the pooler seeded values and deleting the guard. The labs would agree, but an export holds only the adapter, so `from_pretrained` would draw another pooler. That is the [original wrong answer](bug-adapter-random-base-tensor.md), without the error.
- **Cost and limits:** With a random pooler, compiled code of the process compiles once more. [A use without a gradient](bug-detached-pooler-undetected.md) is still undetected.
- **Test:** `test_random_pooler_is_checked_with_backward_inputs_and_after_compilation` in `python/tests/test_directories.py`.

**Later.** [Declared tensors](../declared-tensors.md) replaced this mechanism, and some of these tests, by those in `python/tests/test_invariant.py`, `test_ties.py` and `test_divergence.py`.
