# One lab's weight decay was refused as `partial_replay`

Status: fixed

**Found by** a model-run tester of the audit's fixes.

**Symptom.** A lab with a smaller batch than the others, or the only one with weight decay, lost 6 or 7 of 8 updates of an embedding.

**Cause.** [The earlier fix](bug-weight-decay-partial-replay.md) exempted a repeating piece sample only if the other labs repeat too, or if it has under a quarter of its piece's norm per block.
A piece with few trained blocks meets neither.

**Fix.** A piece sample with a cosine above 0.7 to the base weights is no repeat. A replayer must add as much decay as it replays, and as much noise hid the repeat before.
In one of two runs the lab still lost 1 of 8 updates, [as `replay`](bug-slow-lab-refused-as-replay.md).

**Test.** `TestWeightDecayOfOneLabIsNoPartialReplay`.
