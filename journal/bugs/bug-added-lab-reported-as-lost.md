# Updates seemed to be lost at roster changes

Status: fixed

- **Found by:** a long `localnet` run on saturated cores, with a period of 3 s. Its record was not kept.
- **How it showed:** The first round of two new rosters each reported one timely honest update as `missing`.
- **Wrong guess:** that a new lab gets a late deadline or too short a lead. In 200 simulated networks, labs joined or restarted in the last 7 s of a round, with periods of 3 to 120 s.
  Of 5,028 updates that were published as a current node advised, 2 were missing. Both nodes still reported `not_signing_reason`, at a period of 3 s, so no earlier publish would have been signed.
- **Cause:** Three effects gave that report, and none lost an update that was published as advised by a signing node.
  1. An added lab finished its first catch-up after the advised time. The checker excused a restart at that time, but not a first start. This reproduces in the simulator from a round trip of 30 ms with fsyncs of 40 ms.
  2. With 28 nodes on one core, a kill was recorded 2.8 s after its trigger, while the node's log ended at the trigger. The launcher took the entry's time after the signal.
  3. In the same run a trainer finished 0.36 s before the deadline, after the advised time but within the checker's 0.25 s, and its node needed longer than that. That is below the resource floors.
- **Fix:** The checker counts an added lab as disconnected until 5 s after its first opening, unless it published in time or its signing node still advised a later publish. A fault's entry has the time before its signal. The guarantee names the condition that the node signs.
- **Tests:** `TestAddedLabThatOpensARoundAfterTheAdviceLosesNoTimelyUpdate` and `TestAdviceHoldsForLabsThatStartLateInARound`. Effect 2 has no test.
