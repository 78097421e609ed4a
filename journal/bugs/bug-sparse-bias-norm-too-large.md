# Sparse updates with a bias were refused as `norm_too_large`

Status: fixed

**Found by** a model-run tester of the audit's fixes.

**Symptom.** Seven equal labs with about 6 nonzero blocks per stripe lost one update in eight.

**Cause.** Only pieces with 8 nonzero blocks counted in a stripe's reference. The labs that reached 8 by chance were compared with a reference of 0, although all had the same bias.

**Fix.** The reference norm ratio counts all nonzero pieces. A first version took a judged piece's ratio from the judged pieces alone. That is 1 if it is the only one.
On real nodes 1 of 392 updates is still refused, as `no_signal` and `norm_too_large` together. Probably one node's `no_signal` makes a substitute holder judge the bias's stripe alone; that was not confirmed.

**Test.** `TestSparsePiecesCountInTheStripeReference`.
