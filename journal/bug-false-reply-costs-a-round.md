# One false reply costs a restarted lab a second round

Status: open

- **Found by:** a model-run reviewer, by reading.
- **How it showed:** In a test of the signer, one node falsely replies that it has decided the round. A lab that has just crashed then skips the next
  round too.
- **Cause:** The reply is unsigned, and a table without a certificate has no proof.
- **Attempts:** Requiring f+1 such replies is unsafe: only one honest node among the replies may have decided, and the lab could then sign two
  headers. Two related reports break no promise. False samples cause at most one query of all full nodes per node and round, and move no deadline
  (`TestFalseSamplesCauseOneQueryPerRound`). A slow model moves the deadline by design, so that labs have half a period to train.
- **Test:** `TestFalseClaimOfADecisionCostsARestartedLabNoFurtherRound`, expected to fail.
