# After two handovers, the founders' checkpoints could not be fetched

Status: fixed

**Found by** a model-run tester of the operator's tools.

**Symptom.** One vote replaced all full nodes, and a second replaced their successors a few rounds later. 70 rounds later no full node had three checkpoints that retention keeps and that the running founders listed.

**Cause.** A removed node learns no later roster, so the founders refuse the keys of the second vote. The successors, which can connect to both, stopped their backfill when they were removed or demoted.

**Fix.** A former full node goes on fetching the retained checkpoints up to its last round as a full node. A removed one counts each `round_period` as a round for its fetch budget. The transport accepts the same keys as before. Cost: former full nodes download these files, and retry those that no peer supplies, at intervals that grow to 6 hours. [A restart](bug-removed-node-does-not-resume-backfill.md) needed a second fix.

**Test.** `TestRemovedFullNodesFinishTheirBackfill`, `TestDemotedFullNodesFinishTheirBackfill`.
