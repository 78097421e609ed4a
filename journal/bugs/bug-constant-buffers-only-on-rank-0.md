# Only rank 0 loaded a buffer that is listed as trained

Status: fixed

**Found by** the clients.

**Symptom.** Under FSDP2 the other ranks kept their own random buffer, and trained another model.

**Cause.** `Lab` broadcast only the tensors that every round loads. Without model 0, no rank loaded the buffer.

**Fix.** The constructor broadcasts those buffers. If the node lacks model 0, they come from the newest model.

**Test.** `test_every_rank_gets_buffer_that_is_listed_as_trained` in `python/tests/test_rank_failures.py`.
