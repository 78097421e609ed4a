# A column slice got wrong values on every rank but 0

Status: fixed

**Found by** a model-run tester of the clients.

**How it showed.** With two Gloo ranks and `basis[:, :8]` as a DDP parameter or an FSDP2 buffer, 192 of its 256 values on rank 1 differed from the certified model after every load.
`has_certified_weights` was true, and nothing warned.

**Cause.** `Replicas.write_tensors` broadcast the tensor itself, and Gloo ignores strides. `Sampler` also read consecutive storage elements, so it could miss an overwrite
of such a tensor, and took a write to the gaps for one.

**Fix.** The ranks broadcast a contiguous copy and copy it back, and `Sampler` reads only the tensor's own elements. The cost is a temporary copy of one non-contiguous tensor at a time
during a load, and one more kernel per sample for each tensor with gaps. It was not timed.

**Test.** `test_every_rank_loads_noncontiguous_tensors` in `python/tests/test_ranks.py`, and `test_sample_of_column_slice_has_only_its_elements` in `python/tests/test_invariant.py`.

**Later.** [Declared tensors](../declared-tensors.md) replaced this mechanism, and some of these tests, by those in `python/tests/test_invariant.py`, `test_ties.py` and `test_divergence.py`.
