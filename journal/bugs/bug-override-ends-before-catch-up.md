# The override was spent on round 1

Status: fixed

**Found by** a model-run tester of the storage fixes.

**Symptom.** Three of four full nodes lost their disks and started together, two with `--force-signing`. Those two then abstained in the stalled round. Once,
one forked although a reachable node held its events.

**Cause.** The empty nodes were a quorum, so they registered with each other before the node with a disk had answered.

**Fix.** A forced node waits for the replies of all full nodes, for up to 10 s after those of a quorum.

**Test.** `TestForcedNodeWaitsForEveryReachablePeer`.
