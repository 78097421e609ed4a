# A 202 could follow the earliest honest deadline

Status: fixed

- **Found by:** a model-run reviewer, by reading.
- **How it showed:** One honest node was 10 s early, and a faulty one closed the round with it. A light lab that published 50 ms later got 202 and was
  `missing`.
- **Cause:** A deadline falls only to the (f+1)-th earliest sample. If the model is certified over half a period after the closing, a deadline counts from the
  arrival of that certificate, which faulty announcers can delay at some nodes.
- **Fix:** The time confirms an update only within one period of an observed closing, and before every sample. Otherwise a full node waits for S + D and
  requires that at most f deadline events lack its header, and a light node reads its header back from a quorum that has time left. Holding all those answers
  until the table would give a slow network 503s. Receipts for full nodes too would be all-to-all calls.
- **Cost:** In a round after a late model, a restart or a false sample, a 202 takes up to about 3 s, and a light lab calls all full nodes once.
- **Test:** `TestAnswerMatchesTheTableIfOneHonestDeadlineIsEarly`, `TestNoUpdateIsConfirmedAfterTheEarliestHonestDeadline`,
  `TestLightNodeNeedsTheReceiptsOfAQuorum`.
