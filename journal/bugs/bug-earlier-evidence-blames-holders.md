# Earlier evidence against a lab could get its honest holders marked as failed

Status: fixed

- **Found by:** a model-run reviewer, by reading.
- **How it showed:** A node kept fetching the update of a lab against which it had evidence of an earlier round.
- **Cause:** Only the first evidence against a lab is reported, so a second header in the open round did not end the fetch. A chunk of the other payload counts
  as a failure of its sender.
- **Fix:** Any evidence of two headers that counts in the round ends the fetch, unless the table accepts the update.
- **Test:** `TestEvidenceOfAnEarlierRoundEndsTheFetchOfAnUpdate`.
