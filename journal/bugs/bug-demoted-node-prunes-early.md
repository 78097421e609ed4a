# A demoted node deleted its older checkpoints within 8 rounds

Status: fixed

- **Found by:** a model-run tester of the operator's tools, as a lead.
- **How it showed:** They were gone at its first checkpoint as a light node. New full nodes fetch one per 8 rounds, and may have no other source.
- **Cause:** A light node kept no older checkpoint.
- **Fix:** Those of the rounds up to its demotion expire as on a full node. The first fix looked for the present key in earlier rosters, so a key replacement
  still deleted them, as a model-run tester of that fix showed. The search now follows the participant number.
- **Test:** `TestDemotedNodeKeepsItsCheckpointsUntilTheyExpire`, `TestDemotedNodeKeepsItsCheckpointsAcrossAKeyReplacement`.
- **Cost:** A demoted node frees that space gradually, unless `checkpoint_gigabytes` is 0.
