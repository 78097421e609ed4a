# Replayed rows and old replays are paid

Status: open

**Found by** a model-run tester, on real nodes.

**Symptom.** Each of these earned 26 of 26 credits: a replay of three quarters of each tensor's rows, another lab's rescaled update of 10 rounds before, and a lab that multiplies every third update by 1,000.

**Cause.** A sign hash covers a whole stripe, whose blocks come from all rows. The history has 8 cycles. Two ordinary updates remove the harm of an oversized one, which is clipped anyway.

**Fixed part.** A second oversized update within 8 cycles now has the greatest anomaly, so the third lab is unpaid from its second one on. A single one stays free, because an honest loss spike looks the same. `TestOnlyASingleOversizedUpdateIsPaid` shows both.

**Attempts.** None for the replays. Honest labs repeat most rows of [a large vocabulary](bug-real-vocabulary-partial-replay.md) too.

**Tests.** `TestReplayOfMostRowsIsNotPaid`, which is expected to fail. `TestLabWhoseEarlierEpochIsReplayedIsPaid` has the old replay.
