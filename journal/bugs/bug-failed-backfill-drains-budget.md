# Failed writes during a backfill drained the peers' budget

Status: fixed

- **Found by:** a model-run reviewer, by reading.
- **How it showed:** A download whose write failed was not charged to the share of the budget that a backfill may use, although the peers charge it.
- **Cause:** Only a success was charged.
- **Fix:** Every attempt whose error is not `ErrUnavailable` is charged.
- **Test:** `TestBackfillChargesEveryDownloadThatAPeerServed`.
