# A lab with a small data set loses credit, although it shuffles

Status: fixed

**Found by** a model-run tester, on real nodes.

**Symptom.** One of seven labs with Adam had examples for one round. It was unpaid in 16 and 20 of 40 rounds on two of four seeds, and alike in release 0.5.0.

**Cause.** Its updates are all equally far apart, as noisy replays are, so it needed a signal in its last step. The limit came from the typical signal over three steps, which is two to three times that of one while the model moves slowly.

**Fix.** The signal of one step is compared with the typical signal of one step. The lab earns every credit on both seeds.

**Test.** `TestLabWithASmallDataSetIsPaid`.

**Cost.** While the model moves slowly, a new noisy replay can be paid until its honest updates have left the baseline of three cycles.
