# Under ZeRO 3, an edit inside `GatheredParameters` is discarded

Status: fixed

**Found by** a model-run tester.

**Symptom.** After `with GatheredParameters(...), lab.edit_weights():`, a weight that was clamped to 0.01 was 0.25 again, without an error.

**Cause.** The end of the edit frees the gathered tensors, before `GatheredParameters` writes them to the shards.

**Fix.** `edit_weights()` raises in that order, before its block runs, and names the order that works. It cannot write the shards itself, because it does not know `modifier_rank`. Leaving the edit open until the next step would accept any other change in between, and a SIGTERM would find unaccepted weights. The test for the enclosing block reads an attribute of DeepSpeed 0.20.4; a version without it still discards the edit.

**Test.** `test_deepspeed_edit_must_enclose_gathering`.

**Cost.** A program with that order must swap the blocks.
