# A model of frozen tensors made every full node panic

Status: fixed

**Found by** a model-run tester of the HTTP API.

**Symptom.** All full nodes exited at the end of round 1 with a division by zero.

**Cause.** The sample of such a model is empty, and the sketch divided by its length.

**Fix.** An empty sample has the zero sketch.

**Test.** `TestModelOfFrozenTensorsIsAudited`.
