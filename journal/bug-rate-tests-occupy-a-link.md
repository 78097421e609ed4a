# Rate tests can occupy the link of a full node

Status: open

- **Found by:** a model-run reviewer, by reading.
- **How it showed:** Four members were granted 240 s of download tests in a row; eleven get 640 s. No lost update was measured.
- **Cause:** The burst of 64 tests lets a whole roster run `measure-links` on one day, and tests do not yield to payloads.
- **Attempts:** None was built. A smaller burst refuses honest measurements. Pausing a test during a transfer would make `measure-links` report a
  false rate beside a running node. A test needs a way to report that it was interrupted.
- **Test:** `TestRateTestsCannotOccupyALinkForAWholeRound`, expected to fail.
