# A reconnecting light lab exhausted the memory of a full node

Status: fixed

- **Found by:** a model-run tester of faulty members.
- **How it showed:** A light lab sent 13 MiB on each new bulk connection and closed it. The node grew by 1.7 GB a minute.
- **Cause:** The reader waited for the budget with the message in memory, and closing the connection did not end the wait. The bulk connection
  accepted messages of every channel, and a new connection renewed the limits of the transport.
- **Fix:** A handler waits with the context of its connection. A bulk connection accepts only payload messages. The limits on frames and bytes belong
  to the peer, apply before a frame is read, and also cover requests, unsolicited responses and changes of purposes. The relay resends its records to
  a reconnecting peer once per interval, and hashes the proposals once for all neighbours. Logged errors are cut at 1,000 characters.
- **Test:** `TestClosedConnectionsFreeTheirMessages`, `TestBulkConnectionAcceptsOnlyPayloadMessages`, `TestUnsolicitedFramesAreThrottled`,
  `TestReconnectionsResendRecordsOncePerInterval`.
