# A slow download with a large receive buffer is aborted as stalled

Status: fixed

- **Found by:** a model-run tester of the fixes to the API and the client.
- **How it showed:** Beside eight other readers, a download that slowed to 600 kB/s after 12 MB at full speed was aborted in 2 of 4 runs. The retries completed.
- **Cause:** Linux reopens a full receive window in steps, which can be over 0.5 s apart. At 600 kB/s, `SO_RCVBUF` of 256 KiB or 4 MiB shows that, and 64 KiB or the default does not.
  A fast start probably enlarges the buffer likewise.
- **Fix:** At 600 kB/s the steps were up to 0.66 s apart with `SO_RCVBUF` of 256 KiB, and 1.31 s with 4 MiB. A buffer holds at most the bytes sent so far, so the timeout grows with those,
  [up to 8 s](../../docs/api.md#limits). On real nodes, 4 of 4 downloads at 600 kB/s with 256 KiB completed beside eight queued ones, against none.
- **Failed attempt:** With that timeout for every request, a flood of stalled downloads starved the trainer. A flood therefore keeps the short one.
- **Cost:** A few stalled downloads can delay a queued one by up to 8 s instead of 0.5 s.
- **Test:** `TestSteadyReaderWithLargeReceiveBufferIsNotStalled`, `TestStallTimeoutOfADownloadGrowsWithItsPossibleReceiveBuffer`, `TestFloodOfDownloadsWithLargeReceiveBuffersDoesNotStarveTheTrainer`.
