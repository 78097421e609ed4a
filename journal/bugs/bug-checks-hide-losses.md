# The checks passed runs that lost updates

Status: fixed

**Found by** a model-run reader of the tests.

**How it showed.** The history checker passed a loss of 1% of the timely updates, and never timed the model. It excused every lab during a loss of quorum,
a lab for three rounds after any unclean restart, and a lab with any outage after its publish or in the last 15 s. The test of the 202 passed `rejected`,
the scenario seeds ignored an idle adversary, the fault plans allowed a model 120 s, and the clock scenarios ran one seed.

**Cause.** The exemptions were wider than the documented limits.

**Fix.** Any lost update fails a run, and so does a model that is 60 s late. [The remaining exemptions](../../docs/scenarios.md#report) concern the lab's own node.
Five of 300 scenario seeds had an idle adversary, because an equivocator was banned before its second attack began. That attack now starts no later than the equivocation.
The first version newly excused a published update if an outage had ended up to 5 s before the last moment for its upload. It no longer does if the publish followed the outage.
A model-run reviewer found two more exemptions that were wider than at dfec6be, and restored their bounds. A recovery behind a partition excused over three rounds,
and an outage that ended over 15 s before the deadline could excuse a lab without a timely publish. An expected violation also skipped the check of the 202s.

**Cost.** The clock scenarios run three seeds, which takes three times as long.

**Test.** `TestCheckerJudgesHistories`, `TestReportAccountsForEveryHonestLab`, `TestRecoveryExcusesAtMostThreeRounds`, `TestEarlyOutageExcusesNoLabWithoutATimelyPublish` and `TestOneLostUpdateFailsALargeRun`.
