# The model is over 60 s late after a lost disk on a lossy path

Status: open

**Found by** the simulator, once the history checker timed the model.

**How it showed.** In scenario seed 1884, 15 light nodes restart with empty disks at the deadline of round 1. Four of them hold its model up to 108 s later.

**Cause.** They must first download a checkpoint of 320 MB, over connections with 1% loss and no BBR. The run passes without the loss, and with the disks kept.
It still fails without its `slow_serve` node (95 s), with downlinks of 100 instead of 50 Mbit/s (107 s), and with BBR (76 s).

**Failed attempt.** Twice the extra peers and four times the extra calls gave 107 s. Loss limits each connection, and the run has only 8 full nodes.

**Test.** `TestModelIsTimelyAfterALostDiskOnALossyPath` is expected to fail.
