# `load_model` omitted buffers that are listed as trained

Status: fixed

**Found by** the clients.

**Symptom.** A model that was loaded from an export kept its own random buffer.

**Cause.** It copied only the tensors that every round loads.

**Fix.** It copies those buffers too.

**Test.** `test_buffer_without_kind_is_loaded` in `python/tests/test_weights.py`.
