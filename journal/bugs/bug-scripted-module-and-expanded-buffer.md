# `Lab()` crashed on a TorchScript submodule or an expanded buffer

Status: fixed

**Found by** a model-run tester of the clients.

**How it showed.** `Lab()` raised `TypeError` for a scripted submodule, and `RuntimeError` for a buffer from `meshgrid`. `save_model` raised `RuntimeError` for a sparse buffer.

**Cause.** The client assumed that a module keeps its tensors in a `dict` and has the methods that register hooks, and that each element has its own memory.

**Fix.** It iterates over the tensors, and registers hooks with the methods of `nn.Module`. A network tensor with internal overlap gets contiguous memory on every rank,
which is the cost. Samples stay within a tensor's storage, and `save_model` omits sparse buffers.

**Test.** `test_model_with_scripted_module_or_non_dense_buffer_trains` in `python/tests/test_models.py`.
