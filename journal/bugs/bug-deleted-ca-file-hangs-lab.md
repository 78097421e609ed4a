# `Lab()` retries for ever if `ca_file` was deleted after `Client()`

Status: fixed

**Found by** a model-run tester, on real processes. 0.5.0 did not have it.

**Symptom.** With the authority in a temporary file, `Lab()` logged "node is unavailable, retrying: No such file" without end.

**Cause.** Each request checked the file for a [renewal](bug-issued-api-certificate.md), and the waiter retries every `OSError`.

**Fix.** The client keeps the certificates that it read last while the file is missing or unreadable.

**Test.** `test_client_keeps_authority_of_deleted_ca_file`.
