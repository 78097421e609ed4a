# A demoted node deleted its older checkpoints within 8 rounds

Status: fixed

- **Found by:** a model-run tester of the operator's tools, as a lead.
- **How it showed:** They were gone at its first checkpoint as a light node. New full nodes fetch one per 8 rounds, and may have no other source.
- **Cause:** A light node kept no older checkpoint.
- **Fix:** Those of the rounds up to its demotion expire as on a full node.
- **Test:** `TestDemotedNodeKeepsItsCheckpointsUntilTheyExpire`.
- **Cost:** A demoted node frees that space gradually, unless `checkpoint_gigabytes` is 0.
