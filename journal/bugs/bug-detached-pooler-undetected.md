# A use of a random pooler without its gradient is not detected

Status: fixed

- **Found by:** a model-run developer, in a test of [the pooler check](bug-pooler-guard-bypassed.md).
- **How it shows:** A loss on `pooler_output.detach()` is published, with only the initial warning. Each lab and each load of the export has another pooler.
- **Cause:** An encoder computes its pooler even if the output is unused, so only a gradient tells `PoolerGuard` of a use.
- **Open:** Refusing every random pooler [breaks correct loops](bug-unused-pooler-refused.md). Removing the pooler shifts the elements of the model's output, and seeded values do not reach the export. Found the run with the pooler in `modules_to_save`.
- **Fix.** A tensor that neither the network nor the base model's files have must be declared in `local`, however the loop uses it. The guard is deleted. See [declared tensors](../declared-tensors.md).

**Test.** `test_random_pooler_must_be_declared_on_every_rank` in `python/tests/test_directories.py`.
