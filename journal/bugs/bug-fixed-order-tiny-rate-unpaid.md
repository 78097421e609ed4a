# A lab with a fixed batch order loses credit at a tiny learning rate

Status: open

**Found by** a model-run tester, on real nodes.

**Symptom.** After the rate of SGD dropped from 2e-3 to 2e-5, such a lab was unpaid in 4 of 80 rounds. At 1e-5 it is unpaid from round 3, and again after a rollback. At 1e-6 its updates are refused as `exact_replay`, and `explain` tells it to train from the current model, which it does.

**Cause.** The model moves so little that the same batches give the same signs, or the same bytes. A rescaled or exact replay publishes the same update. A drift also needs two steps to show.

**Attempts.** [Higher rates](bug-fixed-order-low-rate-unpaid.md) are fixed. [Honest credit](../honest-credit.md#repetitions) has the limit.

**Workaround.** Shuffle each epoch.

**Test.** `TestLabThatRepeatsItsBatchesIsPaidAtATinyRate`, which is expected to fail.
