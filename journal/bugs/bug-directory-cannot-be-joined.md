# Two kinds of directory found a run that their own model cannot join

Status: fixed

**Found by** a model-run tester.

**Symptom.** `Lab()` raised for Qwen3-VL-MoE with the experts of Transformers 4, and for the integer table of DeepSeek-V4.

**Cause.** `from_pretrained` transposes the former under the same name, which `save_pretrained` does not undo. The latter is local, and only names with values were traced.

**Fix.** A converted model's three-dimensional tensor matches with its last dimensions swapped, and local names are traced too.

**Test.** `test_experts_that_from_pretrained_transposes_are_loaded` and `test_integer_table_is_local_under_its_saved_name`.
