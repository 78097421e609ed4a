# A response that was cut in its header ended training

Status: fixed

**Found by** the clients.

**Symptom.** `optimizer.step()` raised `JSONDecodeError`.

**Cause.** `http.client` takes the end of the stream for the end of the header. A cut error response and a cut recipe were also taken for complete,
and the constructor repeated no request.

**Fix.** `Client` raises `HTTPException` for all of them, and every request of `Lab` and `get_shard` goes through `NodeWaiter.retry_request`. A
failure to connect still raises before the node's first answer, because the URL may be wrong.

**Test.** `test_every_prefix_of_response_is_connection_error` and `test_every_request_of_lab_is_repeated` in `python/tests/test_connection_faults.py`.
