# An interrupted download left `close()` without certified weights

Status: fixed

**Found by** the known limits.

**Symptom.** If the node died while it sent a model of 128 MiB or more, the module kept the lab's own weights.

**Cause.** The download streamed into the only copy of the previous model.

**Fix.** It goes into a temporary file, and overwrites that copy once it is complete. Cost: 4 bytes per parameter in `TMPDIR` during each download.
The first download takes the same path, so a lack of space raises in `Lab()`. A third copy in memory would break the 8 bytes per parameter.

**Test.** `test_interrupted_download_never_loads_a_mixed_base` in `python/tests/test_large_models.py`.
