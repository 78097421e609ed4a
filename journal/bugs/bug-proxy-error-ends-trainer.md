# A proxy's error during a node's restart ends the trainer

Status: fixed

**Found by** a model-run tester.

**Symptom.** A 502 with a JSON body raised `KeyError`, and a 404 or 429 `ApiError`.

**Cause.** Any JSON counted as the node's error, and any other 4xx as permanent.

**Fix.** Only a body with the strings `code` and `message` is the node's. The client retries 429, and a 404 of anyone else once the node has answered. A proxy's 401 or 413 still raises.

**Test.** `test_error_of_proxy_is_retried`.
