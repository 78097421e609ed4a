# Connection resets exhausted a light lab's upload quota

Status: fixed

**Found by** a model-run tester of the upload fixes.

**How it showed.** A light lab with an uplink of 1 Mbit/s got 202. After two resets of the connection to its only neighbour, or eight of all its connections,
it sent nothing more although it was connected, and its update was `rejected`.

**Cause.** A light lab serves a neighbour two payloads per round. That quota counted the chunks that were queued on a link and lost with it.
Since an [earlier fix](bug-reset-deadlocks-upload.md), each new link is sent its whole request window at once, so fewer resets sufficed.

**Fix.** Own chunks that no neighbour has acknowledged when their link closes do not count towards that quota.

**Cost.** By reconnecting, a faulty neighbour can fetch the unacknowledged chunks that it is offered more than twice, until another neighbour acknowledges them or the round is decided.

**Test.** `TestConnectionResetsExhaustTheQuotaOnlyForAcknowledgedChunks`.
