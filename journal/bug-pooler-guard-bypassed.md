# A loss on a random pooler is not always detected

Status: open

- **Found by:** a model-run tester of the clients.
- **How it showed:** With `backward(inputs=...)`, or a compiled model that ran before `Lab` was created, each lab trained LoRA against a different random pooler. All updates were accepted, with only the initial warning.
- **Cause:** `PoolerGuard` needs its probe's gradient, which `inputs` excludes, and its forward hook, for which Dynamo does not recompile.
- **Open:** No fix has been attempted. Found the run with the pooler in `modules_to_save`.
- **Test:** `test_random_pooler_is_refused_if_backward_has_inputs` in `python/tests/test_directories.py` is expected to fail. The compiled case has no test.
