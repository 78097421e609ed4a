# A node trusted the files of its data directory too far

Status: fixed

- **Found by:** a model-run tester, with two fuzz targets and with oversized files.
- **How it showed:** A WAL record with a valid checksum and an undecodable VRF proof made every start panic. A `FORMAT`, `signer.json`, `delegation` or `history.json` of
  20 GB exhausted the memory. A stored lead below the publish margin was used as it was.
- **Cause:** `AddTrusted` skipped the verification on which `Ticket.Output` relies. No peer could cause that: its events are verified first. `store.ReadFile` allocated a
  file's size before any check, and so did the salvage of a damaged log. A damaged length in a large log allocated up to 1 GiB. `computeLead` assumed that every stored
  lead includes the present margin.
- **Fix:** `AddTrusted` returns an error for a proof that does not decode. A file of over 32 MiB is read as an empty one, which every caller already treats as damage. One
  limit in the reader was chosen over one per caller, so that a new file cannot lack it. A log is salvaged record by record, and a record has at most 32 MiB. The lead is
  at least the margin.
- **Test:** `TestRestoreRejectsUndecodableProof`, `TestOversizedFileIsNotReadWhole`, `TestSalvageOfAnOversizedLogKeepsItsRecordsInLittleMemory`, `TestStoredLeadIsRaisedToTheMargin`.
- **Cost:** Over 32 MiB of pending proposals, which takes over a hundred full nodes at their limit, come from the peers after a restart.
