# Labs with little weight and most of the count hold every round

Status: fixed

**Found by** a model-run tester, on real processes.

**Symptom.** Five labs of weight 1 beside four of weight 10 revealed no key. Every round took the whole grace period, and no backoff started.

**Cause.** Nothing stalls while most updates are idle, and no backoff starts if over two fifths would get one. Both thresholds counted labs, whereas the bound on faulty labs counts weight.

**Fix.** They count weight.

**Cost.** If a single lab with over half of the weight fails after its header, the round waits for the grace period. It could not move the model without that lab.

**Test.** `TestThresholdsCountWeight`.
