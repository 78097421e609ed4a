# A removed full node does not resume its backfill after a restart

Status: open

**Found by** a model-run developer, in a test of the fix for [two handovers](bug-two-handovers-lose-checkpoints.md).

**Symptom.** Two votes each replace all full nodes. If all nodes of the second roster restart before they have the founders' older checkpoints, the third roster does not get them.

**Cause (from reading).** A process that starts outside the roster gives its aggregation machine no peers (`hasBeenMember` in `replica`), so it downloads nothing. The founders refuse the keys of the third roster.

**Tried.** Only the fix above, which covers nodes that keep running.

**Test.** `TestRemovedFullNodesResumeTheirBackfillAfterARestart` is expected to fail, with `JINHOLLOW_KNOWN_BUGS=1`.
