# A lab with a fixed batch order loses credit at a tiny learning rate

Status: open

**Found by** a model-run tester, on real nodes.

**Symptom.** After the rate of SGD dropped from 2e-3 to 2e-5, such a lab was unpaid in 4 of 80 rounds. At 1e-5 it is unpaid from round 3, and again after a rollback. At 1e-6 its updates are refused as `exact_replay`, and `explain` tells it to train from the current model, which it does.

**Cause.** The model moves so little that the same batches give the same signs, or the same bytes. A rescaled or exact replay publishes the same update. A drift also needs two steps to show.

**Fixed part.** While the typical update's root mean square is at most 0.0002, and the labs show no common response, a lab's own signs are no evidence. [Honest credit](../honest-credit.md#a-still-model) has the figures.
In the tester's runs, no accepted update is unpaid any more. The cost is that altered replays of own updates are paid in such rounds.

**What remains** has no fix: an update with the bytes of an earlier one is the very message that a replayer sends, and must be refused. That was 4 of 56 updates of one lab at 1e-5, after rollbacks, and 13 of 20 for a linear model.

**Workaround.** Shuffle each epoch.

**Tests.** `TestAcceptedUpdatesOfAFixedBatchOrderArePaidAtTinyRates` passes. `TestLabThatRepeatsItsBatchesIsPaidAtATinyRate` is expected to fail.
