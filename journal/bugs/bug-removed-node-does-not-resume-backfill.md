# A removed full node did not resume its backfill after a restart

Status: fixed

**Found by** a model-run developer, in a test of the fix for [two handovers](bug-two-handovers-lose-checkpoints.md).

**Symptom.** Two votes each replace all full nodes. If all nodes of the second roster restart before they have the founders' older checkpoints, the third roster does not get them.

**Cause.** A process that started outside the roster gave its aggregation machine no peers (`hasBeenMember` in `replica`), so it downloaded nothing. The founders refuse the keys of the third roster.

**Fix.** The machine also gets peers if the chain shows that the key was that of a full node which a vote has removed. The backfill uses the same rule, `FindLastRoundAsFullNode`. Cost: such a node downloads after a restart what it would have without one.

**Test.** `TestRemovedFullNodesResumeTheirBackfillAfterARestart` fails without the fix.
