# A lab whose connections a firewall has dropped does not redial for 27 s

Status: fixed

**Found by** a model-run tester of the [fix for TCP's backoff](bug-tcp-backoff-loses-update.md), on real processes and kernel TCP. Earlier code had the bug too.

**Symptom.** After an outage of 3 s that ended 10 s before the deadline, new connections worked, and the packets of the old ones were dropped without a reset. 6 of 6 updates with a 202 were `rejected`.

**Cause.** A link was redialed once its retransmission timeout exceeded 4 s. From Linux 6.15 on that timeout is limited to 2 s, so the dead link stayed until the kernel gave up.

**Fix.** A link is also redialed after five consecutive timeouts of its control connection. The tester's case loses 0 of 6 updates, and 0 of 6 at the advised time.

**Cost.** An outage of over about 5 s costs the chunks in flight on every kernel, [which can lose an update](bug-redial-discards-upload.md). Other systems than Linux still wait for 30 s.

**Test.** `TestOutageRaisesNoRetransmissionTimeoutAboveTheLimit` had required that such a link stays open. It now requires its replacement, and failed without the fix.
A reviewer showed that no test then kept a link open after fewer timeouts. `TestShortOutageIsNoLongBackoff` does.
