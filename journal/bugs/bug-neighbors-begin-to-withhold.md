# A slow light node lost the round in which its neighbours began to withhold

Status: fixed

**Found by** a model-run check in the simulator.

**Symptom.** A lab with 20 Mbit/s lost its update if its neighbours acknowledged the chunks and forwarded none, because its advice had left time for only one upload.

**Cause.** The update timed out as too slow 12 s after the deadline, while the second upload was arriving.

**Fix.** An update of which three quarters are stored somewhere times out only after U without a chunk, and up to 18 s after the deadline a chunk at this node counts too. Without that bound,
the updates of slowly serving full nodes held a round for the whole grace period. The cost is that a faulty lab can use the same time.

**Test.** `TestSlowLabLosesNoUpdateWhenItsNeighborsBeginToWithhold`.
