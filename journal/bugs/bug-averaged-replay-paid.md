# Replays and copies of averaged tensors were paid

Status: fixed

**Found by** a model-run tester of the HTTP API.

**Symptom.** In a model of only averaged tensors, exact replays were accepted in every round.

**Cause.** The fingerprint covers only trained blocks.

**Fix.** For an update with the fingerprint 0, a node hashes the averaged values of its audit stripes, and keeps the digests of accepted ones in a log. Unlike a fingerprint,
that log is lost with the disk and does not match under other audit stripes, so it protects while most full nodes keep both. A wider fingerprint would need a new protocol version.

**Test.** `TestAveragedValuesArePaidOnce`.
