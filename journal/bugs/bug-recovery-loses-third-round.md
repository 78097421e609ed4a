# A recovery from a lost disk can cost a third round

Status: open

- **Found by:** a model-run reviewer of the documents, from the figures of `TestRandomRecoveries`.
- **How it showed:** With 200 seeds, 11 of 507 recoveries lose 3 rounds, counted from the restart or the healing. At dfec6be 9 of 507 do, so this is no regression.
  The counts vary between runs.
- **Cause:** A stale disk abstains through round R+2, where R is the last certified round when the registration completes. In the five seeds that were traced, a round ended
  in the 1 to 2 s between the node's return and its registration. That round is lost too.
- **Failed attempt:** The abstention ended with round R+1 if no reply had decided that round, it showed no own message, and it lasted for three quarters of a period after the
  registration. The six affected seeds still had 6 such recoveries, and `TestLostDiskAbstainsAndReturns` failed: the rule gives up the
  [spare round](../recovery.md) in which a node notices a second process with its key.
- **Partial fix:** A reply now states the age of its sender's round. The abstention [ends with round R+1](../../docs/protocol.md#start) only if that round began after the process started,
  so that it serves as the spare round. With 200 seeds, 3 of 507 recoveries then lose 3 rounds, and none has a stale answer or evidence. Those three were not traced.
- **Cost:** In that case an earlier process, if it still runs and all its neighbours are unreachable, has the rest of round R+1 instead of a whole further round to learn of the session.
- **What stays open:** Round R+1 can be decided before all nodes have replied, or hold a message of the earlier process. No rule can bound the rounds that end during a long catch-up.
  The round of the registration is always lost, because an earlier process may [still run and have signed in it](bug-partition-postpones-abstention.md).
- **Test:** `TestLostDiskCostsTwoRoundsIfARoundEndsDuringTheCatchUp`, `TestAbstentionIsShortenedOnlyAfterARoundEndedDuringTheCatchUp`.
  `TestLostDiskCostsTwoRoundsIfTwoRoundsEndDuringTheCatchUp` is expected to fail.
