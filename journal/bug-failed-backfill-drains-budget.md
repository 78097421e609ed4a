# Failed writes during a backfill drain the peers' budget

Status: open

- **Found by:** a model-run reviewer, by reading.
- **How it showed:** A download whose write failed was not charged to the share of the budget that a backfill may use, although the peers charge it.
- **Cause:** Only a success was charged.
- **Attempts:** Charging every attempt whose error is not `ErrUnavailable` passes the test, and is not merged.
- **Test:** `TestBackfillChargesEveryDownloadThatAPeerServed`.
