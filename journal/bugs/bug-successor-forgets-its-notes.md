# A successor that restarts forgets its request to skip

Status: fixed

**Found by** a review of the [model handover](../model-handover.md). No run has certified two models.

**Cause.** A successor continues its predecessor's stream of attestations, which also carries the skip messages. Its WAL held only the notes that it had signed itself, and the replay admits a note only after all earlier ones
of its stream. After a restart it therefore dropped all its own notes of that stream. Until a peer returned them, it could sign the model despite its request to skip, which the
[proof against two certified models](../../docs/internals/protocol.md#a-second-model-signature) excludes. A node with `--force-signing` had the same gap, also in its model statements.

**Fix.** Before a node signs a durable note, it appends the own notes that it has adopted from peers to its WAL.

**Test.** `TestNotesThatFollowAdoptedOnesSurviveARestart` failed before.
