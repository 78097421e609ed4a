# A replay of a lab's previous epoch takes that lab's credit

Status: open

**Found by** a model-run tester, on real nodes.

**Symptom.** A lab repeats its batches in the same order. Another one publishes its update of the previous epoch, rescaled, in the round in which it recurs or one round sooner. The honest lab lost all credit and its reputation, also in release 0.5.0.

**Cause.** The anomaly of a copy blamed the higher index, and compared only with the lab's previous update. That of a replay counted the attacker's update, although the lab's own source was as near.

**Fixed part.** Another lab's update counts only if it is nearer than all of the lab's own in the history. With epochs of 4 and 6 rounds the victim earns every credit, and the attacker none from its second replay on.

**What remains.** With an epoch of over 8 cycles the source has left the history, so the attacker's update looks new and the victim's like its replay. With 11 rounds the victim earned 15 of 45 credits, and the attacker 45.

A longer history only moves the limit. An index of all sign hashes would find a rescaled source but no noisy one, and was not built.

**Workaround.** Shuffle each epoch, with a private seed.

**Test.** `TestLabWhoseEarlierEpochIsReplayedIsPaid`, whose cases of a long epoch are expected to fail.
