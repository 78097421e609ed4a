# A directory with ignored tensors founded a run that no lab could join

Status: fixed

**Found by** a model-run tester of Hugging Face models.

**Symptom.** Every trainer raised `ModelMismatchError` for a vision encoder or a multi-token prediction tensor, and for a checkpoint that has a head
but lacks the base model's prefix.

**Cause.** The client excused a fixed list of names, and took one prefix for all tensors.

**Fix.** It also excuses the names that the model's class ignores, and publishes zero for them. The prefix is optional for each name. Existing
networks work unchanged.

**Test.** `test_checkpoint_that_from_pretrained_takes_is_bound` in `python/tests/test_directories.py`.
