# An uplink could forward a header later than the margin of a 202

Status: fixed

- **Found by:** a model-run reviewer, by reading.
- **How it showed:** In a test with 600 full nodes, of which f-1 lead, an uplink that faulty labs had given their headers one by one forwarded the next one
  after more than the margin of 2.95 s.
- **Cause:** Leading creators share their tokens, and a header could leave a node only in an event.
- **Fix:** A node submits a header that no own event carries within D/3 to its neighbours, with the message of a light node. At most f creators lead, so it
  reaches one that has tokens. An event without a token would only wait at its receivers.
- **Cost:** One message per neighbour for each delayed header.
- **Test:** `TestUplinkForwardsAHeaderWithinTheMarginOfAConfirmation`.
