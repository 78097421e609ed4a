# A joining light node fetched older checkpoints

Status: fixed

**Found by** a model-run tester of the storage fixes, before any release had it.

**Symptom.** A light lab that joined in round 32 downloaded six checkpoints that it did not need.

**Cause.** The [fetch of older checkpoints](bug-older-checkpoints-lost-after-restore.md) shared the rule for pruning, under which a key outside a round's config counts as full.

**Fix.** Only a full node of the newest config fetches them.

**Test.** `TestJoiningLightNodeFetchesNoOlderCheckpoint`.
