# Repeated disk errors get an honest full node suspended

Status: fixed

**Found by** a model-run tester, on real processes of 0.5.0.

**Symptom.** The writes of a full node's payload file fail for 20 s, while its probe file works. All peers suspend it, and it misses five rounds.

**Cause.** The node reopened its round every 500 ms, and sent its neighbours a hello each time. They charge 16 KiB for a further hello on a link, against 4 KiB/s.

**Fix.** A neighbour accepts one further hello per 400 ms for free, with a burst that covers a stalled link. That includes the heights and subscriptions in it, which alone exceed the budget at 600 full nodes.

**Cost.** A faulty neighbour can have the heights announced to it 2.5 times a second. The items that it is then sent again stay within `MaxResendBytesPerSecond`.

**Tests.** `TestHellosOfAReopenedRoundAreNotCharged`, `TestLargestHelloOfACorrectNodeIsFree` and `TestRoundReopensAtTheNextMaintenanceAfterAnyNumberOfDiskFailures`.

**What failed.** The first two versions slowed the sender instead: 8 reopenings at once, and then one per 8 s.
With that limit across rounds, `TestNoDiskFailureLosesAConfirmedUpdate` lost an update in half of its runs.
With a limit per round, a model-run tester showed a node that idled for 7.5 s with a working disk after 9 s of errors, missed the closing, and lost its update.
