# Repeated disk errors get an honest full node suspended

Status: fixed

**Found by** a model-run tester, on real processes of 0.5.0.

**Symptom.** The writes of a full node's payload file fail for 20 s, while its probe file works. All peers suspend it, and it misses five rounds.

**Cause.** The node reopened its round every 500 ms, and sent its neighbours a hello each time. They charge 16 KiB for a further hello on a link, against 4 KiB/s.

**Fix.** `gossip.HelloLimit` is derived from that budget, and a full node ends its disk failures no faster: 8 at once, and then one per 8 s. Free hellos would let a faulty neighbour rewind all cursors at will.

**Cost.** After 8 failures in quick succession, a node resumes up to 8 s after its disk does. A failing probe takes no token.

**Tests.** `TestDiskThatFailsAfterEachProbeReopensTheRoundWithinTheLimitOfHellos` and `TestHellosWithinTheirLimitAreNotCharged`.

**The first version** kept its limit across rounds. With one brief disk error in each of many short rounds, the node then reopened seconds late, and `TestNoDiskFailureLosesAConfirmedUpdate` lost an update in half of its runs. The limit now starts anew in each round, like the neighbours' accounts.
