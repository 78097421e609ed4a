# Documents outgrow the checkers' limit

Status: fixed

- **Found by:** a model-run reviewer, by reading.
- **How it showed:** At 600 full nodes, the transitions of about 1,000 changes exceed the 64 MiB that the checkers, the offline ledger and `bootstrap_file`
  read.
- **Cause:** Every document has every transition, with a quorum's signatures.
- **Fix:** All four verify each transition before they read the next. One that verifies and amends the config does not count towards the limit, because it cannot be repeated.
  `jinhollow verify` checks a document of 70 MB, with 1,100 changes at 600 full nodes, in 20 s and 112 MB.
- **Cost:** The last transition is verified twice. Documents still grow by 64 kB per change at 600 full nodes.
- **Test:** `TestDocumentAfterManyChangesIsWithinTheLimitOfTheCheckers`, `TestTransitionsWithoutAnAmendmentCountTowardsTheLimit`, `TestEveryTransitionOfAStreamIsChecked`, `test_verify_stream.py`.
