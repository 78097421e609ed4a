# A network with 36,000 tensors is founded, and no lab can publish

Status: fixed

**Found by** a model-run tester, on real processes.

**Symptom.** Every update of 36,096 tensors got 400, and 45,120 tensors failed the founding as invalid safetensors.

**Cause.** Every header was limited to 4 MiB.

**Fix.** The limit grows with the expected tensors, and is the format's 100 MB if they are unknown. A small model keeps its limit.

**Test.** `TestHeaderLimitGrowsWithTheTensors`.
