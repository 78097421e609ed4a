# Saturated CPUs emptied a round

Status: open

**Found by** a model-run tester of scale.

**Symptom.** 600 real full nodes on 32 cores decided a round 74 s after its deadline, and accepted none of 386 timely updates. 260 nodes on 6 cores did the same.

**Cause.** Verdicts took about ten seconds to spread, and a holder lagged after 1.5 s. Nodes took up to a quarter of the holders for lagging and doubled their downloads. Those displaced their
own pieces, so that more holders lagged, and each node sent 40 events instead of 6.

**Fix.** While the lag of the event loop is above 30 ms, the wait for other holders grows by up to a fifth of the grace period, batches of verdicts by half of that, and only a holder without any progress lags.
The longer waits alone gave 160 of 260 updates, and a decision after 165 s. With the last rule, 260 of 260 were accepted with a sync time of 50 s. Each figure is one run on a shared machine.
The cost: on saturated CPUs a failed holder is replaced later, and a slow one only piece by piece.

**Test.** `TestOnSaturatedCPUsOnlyAHolderWithoutProgressLags`.

**At full size the fix does not suffice.** In one run of 600 full nodes on 32 cores, with one thread each, round 1 accepted all 600 updates after 159 s.
Round 2 accepted 72: 257 were `missing`, and 271 timely ones `rejected`. The remaining cause is unknown. `TestSaturatedNetworkLosesNoTimelyUpdate` has that scenario.
