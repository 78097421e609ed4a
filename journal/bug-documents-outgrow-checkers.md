# Documents outgrow the checkers' limit

Status: open

- **Found by:** a model-run reviewer, by reading.
- **How it showed:** At 600 full nodes, the transitions of about 1,000 changes exceed the 64 MiB that the checkers, the offline ledger and `bootstrap_file`
  read.
- **Cause:** Every document has every transition, with a quorum's signatures.
- **Attempts:** None was built. A larger limit only moves the problem, and the checkers hold many times their input in memory. They need to verify transitions
  as a stream.
- **Test:** `TestDocumentAfterManyChangesIsWithinTheLimitOfTheCheckers`, expected to fail.
