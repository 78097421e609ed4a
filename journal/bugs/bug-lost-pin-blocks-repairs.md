# Requests for one lost pin keep a node from repairing its other model files

Status: fixed

**Found by** a model-run tester of storage, on real processes.

**Symptom.** A client requested a damaged pin that no peer had, 40 or 80 times. A second damaged pin was then still unrepaired after 2,000 rounds, against 20 without the requests.

**Cause.** Every request queued the file for a repair, and every failed repair queued it again. So the queue of 64 entries never shrank, and dropped other files.

**Fix.** A file is queued at most once.

**Test.** `TestRequestsForALostPinDelayNoOtherRepair` failed before.
