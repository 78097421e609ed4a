# A recovery from a lost disk can cost a third round

Status: fixed

- **Found by:** a model-run reviewer of the documents, from the figures of `TestRandomRecoveries`.
- **How it showed:** With 200 seeds, 11 of 507 recoveries lost 3 rounds, counted from the restart or the healing.
- **Cause:** A stale disk abstained through round R+2, where R was the last certified round at its registration. A round that ended in the 1 to 2 s before the registration was lost too.
- **Failed attempts:** Two rules shortened the abstention from the replies' round numbers and ages. The first gave up the round in which an earlier process learned of its successor. The second left 3 of the 507.
- **Fix:** The [certified handover](../certified-handover.md). A round that ends before the registration is now the first of two.
- **Test:** `TestLostDiskCostsOneRoundIfTheNodeRegistersBeforeTheDeadline`, `TestLostDiskCostsTwoRoundsIfARoundEndsDuringTheCatchUp`, `TestRandomRecoveries`.
