# An uplink can forward a header later than the margin of a 202

Status: open

- **Found by:** a model-run reviewer, by reading.
- **How it showed:** In a test with 600 full nodes, of which f-1 lead, an uplink that faulty labs have given their headers one by one forwards the
  next one after more than the margin of 2.95 s. No run of real processes has shown a lost update.
- **Cause:** Leading creators share their tokens, and the reserve of a full node covers only its own header. A light node confirms by time alone.
- **Attempts:** None was built. The read-back already submits the header to random full nodes, but the 202 does not wait for it, and faulty nodes can
  answer it falsely.
- **Test:** `TestUplinkForwardsAHeaderWithinTheMarginOfAConfirmation`, expected to fail.
