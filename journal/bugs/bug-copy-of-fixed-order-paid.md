# Noisy copies of a colluding lab with a fixed batch order are paid

Status: open

**Found by** a model-run tester, on real nodes. Release 0.5.0 does not pay them.

**Symptom.** One lab repeats its batches every 4 rounds at a low learning rate. Two labs never train, and publish its update with 10 to 15% of noise. They are paid from round 7 or 15 on.

**Cause.** `measureCopy` compares with a lab's nearest own update, so that a replay of its previous epoch cannot take an honest lab's credit. The copier's own update of the previous epoch is about as near as its source.
Undoing that would let one attacker take all credit of an honest lab, which is worse.

**Attempt.** A copier is about 0.7 times as far from its source as from its own earlier update, so a limit of 0.9 instead of 0.4 leaves both copiers unpaid from round 4 on.
But a lab with a fixed order and dropout is just as near to the mean of its earlier epochs, which any lab can publish. One attacker then took half of its credit: 19 and 21 of 40 rounds were paid.
So the limit stays, and `TestLabWhoseEarlierEpochsAreAveragedIsPaid` guards it. Colluders would gain little from a fix, because shared updates with 30% of noise are paid anyway.

**Test.** `TestNoisyCopyOfALabWithAFixedBatchOrderIsNotPaid` is expected to fail. It passes with the earlier comparison.
