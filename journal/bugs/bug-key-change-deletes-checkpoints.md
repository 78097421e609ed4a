# A full node whose key was replaced deleted its checkpoints

Status: fixed

**Found by** a model-run reviewer of the known kinds of bug.

**Symptom.** After a key replacement in a round that is a multiple of 8, the node had no older checkpoint.

**Cause.** The old key was looked up in the new config, so the node pruned as a light node.

**Fix.** A node prunes as a light node only if its key is one both in the finalized round's config and in the newest.

**Test.** `TestReplacedKeyKeepsItsCheckpoints`.
