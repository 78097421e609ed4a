# A node exits as a duplicate because old decisions name a dead predecessor

Status: fixed

**Found by** three model-run testers, on real processes of 0.5.0.

**Symptom.** A node exits with 3, which systemd does not restart, although no other process has its key. That happens after 3 s of read errors at its start, and when three of four full nodes start with empty disks.

**Cause.** A process that had registered took every unknown session that signed in a later-read decision for a successor. In both cases it registers before it reads the old decisions:
the head is ahead of the decisions that could be read, or the empty nodes confirm round 0 to each other.

**Fix.** A process exits only on a proof that the other one has run after its start. There are two: a signature of its own nonce, and a registration or a named session in a round after the decision that named its own session.
A process that no decision has named yet therefore only repeats its key check when it sees such a session.

Comparing the decision's round with that of the first registration would have fixed the read errors alone. No reply proves that a round is the network's newest if the nodes that give it have lost their disks.

**Cost.** A process that froze before any decision named it, and was replaced, can take over again if its key check misses the replacement. The replacement then exits, and the lab loses a round.

**Tests.** `TestDecisionsFromBeforeTheStartNeverStopAProcess` and `TestOutrankedProcessStopsOnlyIfItsRivalHasSignedAndProvesThatItRuns`.
