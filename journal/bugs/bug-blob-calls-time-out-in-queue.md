# On slow full nodes a decided round never gets its model

Status: fixed

**Found by** a model-run check in the simulator: 30 labs, 10M parameters, and 4 full nodes at 1.2 Mbit/s.

**Symptom.** Round 1 is decided. Of 823 calls for chunks of the aggregate, 213 succeed, the full nodes get three chunks each, and no model is certified.

**Cause.** An uplink that 29 peers share delivers one chunk to each per 35 s. A caller has up to 8 calls at one peer, and each ended after 60 s. A timeout does not remove the
response from the peer's queue, so each retry waited behind responses that nobody awaited any more, and timed out too.

**Fix.** A call gets 60 s for its own response, and for each unanswered or expired call to the same peer. The model now arrives 359 s after the deadline; the light nodes' 26 copies alone need 217 s.
Removing the timeout would also work on a live connection, but a single lost response would then block the only holder of a blob for good.

**Test.** `TestAggregateArrivesThroughQueuesThatOutlastACall`, at 1.2 and 0.8 Mbit/s.
