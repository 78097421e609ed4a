# Noise and noisy replays are paid if most blocks are zero

Status: open

**Found by** a model-run tester, on real nodes.

**Symptom.** Three of ten labs published noise, a noisy replay and a noisy constant, with the same 55% of the blocks zero. They earned 90 of 90 credits, and 31 in release 0.5.0.

**Cause.** To pay [sparse labs](bug-sparse-update-scored-as-replay.md), no lab with under half of the typical lab's touched values was tested for noise.

**Fixed part.** The expected signal is proportional to a lab's touched values, and only a lab with under an eighth is exempt. The three labs earn 53 of 90, as with dense updates: the replay and the constant are paid again once the model has converged. With other blocks in each round they earn 39, and 56 in 0.5.0.

**What remains.** With 90% of the blocks zero they earn 90 of 90, and 33 in 0.5.0, which counted untouched values as repeated and so did not pay honest sparse labs either.
A limit of 3% took about half of the credit of noise in 5 or 10% of the blocks, and none of 36 honest sparse labs. It was not kept: the forger would move below it, and a lab that trains only rare rows would be taken for noise.

**The fix had cost honest credit,** and was [narrowed](bug-sparse-noisy-lab-unpaid.md). The three labs keep the size of their first update while the honest ones shrink, so they now earn 79 of 90. Sparse noise of the honest size stays unpaid.

**Tests.** `TestSparseForgeriesAreNotPaid`, whose cases of 10% and of large noise are expected to fail.
