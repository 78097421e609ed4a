# TCP's backoff keeps a lab disconnected after an outage

Status: fixed

**Found by** a model-run tester of the core, on real processes and kernel TCP.

**How it showed.** All packets of a lab with a 202 were dropped for 19 s, until 2 s before the deadline. Its node stayed disconnected for 8 to 12 s more, and the update was `rejected`. A node that was restarted instead kept it.

**Cause.** Linux doubles the retransmission timeout, so it retransmits after 13 s and then only after 27 s. The link stayed open for 30 s, and a peer with a link is not dialed.
The simulator and the test proxies resume at once after a partition, so no test had the backoff.

**Fix.** Every peer socket limits the timeout to 2 s with `TCP_RTO_MAX_MS`. That needs Linux 6.15. On an older kernel a node closes and redials a link whose control connection has had three consecutive timeouts,
and a next one over 4 s away. The tester's case loses 0 of 3 updates with the option, and 0 of 3 with a build that omits it.

**Cost.** Queues of several seconds cause spurious timeouts. With the option, a round at 1.2 Mbit/s behind a queue of 15 s took 31.6 s instead of 30.5 s, and at 3 Mbit/s behind 5 s 13.8 s instead of 13.4 s.
Without it, the first of five such rounds at 1.2 Mbit/s took 46 s instead of 33 s, and an outage of over about 5 s costs the chunks in flight. None of those runs lost an update.

**Not covered.** Other systems than Linux keep their own backoff. On an older kernel a bulk subflow that has backed off longer than its control connection is not replaced. The simulator still has no backoff.

**Tests.** `TestOutageRaisesNoRetransmissionTimeoutAboveTheLimit` and `TestLinkInALongBackoffIsReplaced`.
