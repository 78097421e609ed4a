# A long poll claims that its node is current

Status: fixed

**Found by** a model-run tester, on real processes.

**Symptom.** A node was cut off during `GET /v1/rounds/3?wait=40s`. It answered 404 with `Jinhollow-Current: true`, 11 rounds behind the network.

**Cause.** The header was set before the wait.

**Fix.** It is set again after the wait, and with every error. That costs nothing.

**Test.** `TestCurrentHeaderDescribesTheEndOfALongPoll`.
