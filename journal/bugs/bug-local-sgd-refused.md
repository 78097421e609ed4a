# `PostLocalSGDOptimizer` raises in the middle of a run

Status: fixed

**Found by** a model-run tester. 0.5.0 did not have it.

**Symptom.** After seven accepted rounds, a snapshot between two averagings raised `UnsupportedError`, and the round's steps were dropped.

**Cause.** The [comparison of the replicas](bug-zero-head-hides-experts.md) took the ranks' own steps for per-rank experts.

**Fix.** A job with an optimizer's `averager`, or with DDP's `post_localSGD_hook`, has no comparison. As in 0.5.0, its update has rank 0's weights.
Telling the two apart by the values does not work: local SGD leaves tensors without a gradient equal, and experts may be most of a model's tensors.

**Test.** `test_local_sgd_publishes_between_averagings`.

**Cost.** Per-rank experts in such a job are not detected, unless they are marked.
