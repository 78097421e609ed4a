# The model is over 60 s late after a lost disk on a lossy path

Status: fixed

**Found by** the simulator, once the history checker timed the model.

**How it showed.** In scenario seed 1884, 15 light nodes restart with empty disks at the deadline of round 1. Four of them hold its model up to 108 s later.

**Cause.** They must first download a checkpoint of 320 MB, over paths of 300 ms with 1% loss and no BBR. A retransmission delays a chunk by up to two round trips.
The request windows for blobs took any delay above 300 ms for a queue, and shrank.

**Failed attempt.** Twice the extra peers and four times the extra calls gave 107 s.

**Fix.** They tolerate up to 600 ms on a long path, as those for payloads do. The slowest download takes 53 s, of which its downlink of 50 Mbit/s needs 51 s.
With 64 instead of 16 subflows, or with BBR, the seed still failed. It was not run on real processes.

**Cost.** On a long path, up to 300 ms more of a peer's answers can be queued.

**Test.** `TestModelIsTimelyAfterALostDiskOnALossyPath`.
