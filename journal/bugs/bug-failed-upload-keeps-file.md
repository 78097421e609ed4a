# Each failed upload keeps a copy of the weights without the garbage collector

Status: fixed

**Found by** a model-run tester.

**Symptom.** With torchtitan's collection, `TMPDIR` held 48 bytes per parameter after 12 rounds.

**Cause.** An error and its `Future` formed a cycle, whose frames referred to the round's base.

**Fix.** The thread's frame drops its `Future`, and an encoded update has only the number of its base.

**Test.** `test_failed_requests_keep_no_file_without_garbage_collector`.
