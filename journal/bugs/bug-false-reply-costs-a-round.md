# One false reply cost a restarted lab a second round

Status: fixed

- **Found by:** a model-run reviewer, by reading.
- **How it showed:** In a test of the signer, one node falsely replied that it had decided the round. A lab that had just crashed then skipped the next round
  too.
- **Cause:** The reply is unsigned, and a table without a certificate has no proof.
- **Fix:** A claim is void once a quorum has replied without it, because those replies alone would have completed the registration. Within the fault bound such
  a quorum exists. Beyond it the claim must hold: an honest claimant, the unreachable nodes and the earlier process may have certified the model. Requiring f+1
  claims is unsafe for the same reason.
- **Test:** `TestFalseClaimOfADecisionCostsARestartedLabNoFurtherRound`, `TestClaimOfADecisionHoldsUntilAQuorumRefutesIt`.
