# A lab with a small data set loses credit, although it shuffles

Status: fixed

**Found by** a model-run tester, on real nodes.

**Symptom.** One of seven labs with Adam had examples for one round. It was unpaid in 16 and 20 of 40 rounds on two of four seeds, and alike in release 0.5.0.

**Cause.** Its updates are all equally far apart, as noisy replays are, so it needed a signal in its last step. The limit came from the typical signal over three steps, which is two to three times that of one while the model moves slowly.

**Fix.** The last step is judged only if the lab has under half of the typical response. The lab earns every credit on both seeds.
Comparing it with the typical signal of one step did that too, but paid 22% instead of 16% of `replay:noise=1`.

**Test.** `TestLabWithASmallDataSetIsPaid`.

**Cost.** A new noisy replay that happens to respond can be paid until its honest updates have left the baseline of three cycles.
