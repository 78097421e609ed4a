# On uneven links, all labs publish early and all full nodes fetch spare pieces

Status: open

**Found by** a model-run tester, in the simulator and on 110 real nodes.

**Symptom.** With drawn holders and declared capacities that vary by about 30%, the advised lead of 600 simulated labs is 44 s instead of 3.
Each full node receives 5.2 GB per round instead of 0.8, without any fault. No update is lost.

**Cause.** Unequal capacities deepen the part of the ring that a third of faulty nodes can cover. The substitution then no longer fits the grace period,
so every node [fetches its spare pieces in advance](bug-substitution-exceeds-grace.md).

**Test.** `TestUnevenLinksFetchNoSparePiecesWithoutAFault` is expected to fail: the median node receives 72% of all updates' bytes.
