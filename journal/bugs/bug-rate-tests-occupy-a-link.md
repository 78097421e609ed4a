# Rate tests could occupy the link of a full node

Status: fixed

- **Found by:** a model-run reviewer, by reading.
- **How it showed:** Four members were granted 240 s of download tests in a row; eleven got 640 s. No lost update was measured.
- **Cause:** The burst of 64 tests, which lets a whole roster run `measure-links` on one day, could be used at once.
- **Fix:** In 2 minutes a node starts at most 8 tests, all within 15 s. So they share its link for at most 25 s. Pausing a test during a transfer would report a
  false rate. `measure-links` before a founding has no such limit.
- **Cost:** A lab that measures just after another may have to repeat the command 2 minutes later, as the error says.
- **Test:** `TestRateTestsCannotOccupyALinkForAWholeRound`, `TestRateTestsLeaveMostOfEveryRoundToPayloads`.
