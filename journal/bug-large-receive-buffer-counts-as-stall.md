# A slow download with a large receive buffer is aborted as stalled

Status: open

- **Found by:** a model-run tester of the fixes to the API and the client.
- **How it showed:** Beside eight other readers, a download that slowed to 600 kB/s after 12 MB at full speed was aborted in 2 of 4 runs. The retries completed.
- **Cause:** Linux reopens a full receive window in steps, which can be over 0.5 s apart. At 600 kB/s, `SO_RCVBUF` of 256 KiB or 4 MiB shows that, and 64 KiB or the default does not.
  A fast start probably enlarges the buffer likewise.
- **Why it is open:** Between the steps the server cannot distinguish this client from a stalled one. A longer timeout would let stalled clients hold the slots longer. No fix was tried.
- **Test:** `TestSteadyReaderWithLargeReceiveBufferIsNotStalled`, an expected failure that runs with `JINHOLLOW_KNOWN_BUGS=1`.
