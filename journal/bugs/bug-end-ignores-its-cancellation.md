# A vote to end the run does not cancel the rollback that it names

Status: fixed

**Found by** a model-run tester, on real nodes, before the release of version 6.

**Symptom.** A quorum approved `--set state=ended --cancel ROLLBACK`. The approved rollback took effect, and then the run ended.

**Cause.** Version 6 ranks the end after every other approved change, also after one that it cancels.

**A first fix** refused such a proposal, and advised a separate cancellation. The next tester showed that this lost too, without a warning, in 3 of 3 runs in which its digest was the larger one.

**Fix.** A node refuses every cancellation of a proposal that has its quorum: [approved changes are final](../approved-changes-are-final.md).

**Test.** `TestOnlyAProposalWithoutAQuorumCanBeCancelled`.

**Cost.** Such a cancellation used to succeed if another change occupied the open round, and its digest was the smaller one.
