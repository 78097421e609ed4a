# Half of a round's updates were lost on kernel TCP at 20 Mbit/s

Status: fixed

**Found by** a model-run tester of scale, as a lead without a control.

**How it showed.** 4 full nodes and 32 light labs on kernel TCP published early, with a quarter of 40M parameters, of 100 Mbit/s and of 20 Mbit/s. 4 of 12 rounds lost 1 to 18 of 36 updates.
At dfec6be it repeats with round trips of 100 ms and queues of 50 ms: 5 of 8 rounds lost 7 to 18 updates, 78 in all. With 60 ms and 100 ms, 8 rounds lost none.

**Cause.** [Updates timed out before they were requested](bug-unrequested-updates-time-out.md). The 18 lost updates are as many as the second of two groups, those of full nodes are among them, and they were refused as unavailable
about 30 s after the publish.

**Fix.** That of the other bug. With the failing settings, its commit 08813a89 loses no update in 8 rounds, and 0532797f none in 10.

**Test.** `TestSlowLabsThatPublishEarlyLoseNoUpdate`, in the simulator.
