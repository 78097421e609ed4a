# An old upload is paid again after a vote on `update_bits`

Status: fixed

**Found by** a model-run tester of the operator's tools.

**How it showed.** After 262 rounds and a vote for 2 bits, a lab uploaded its files of rounds 1 to 5 again. All were accepted. A replay of the previous round was refused by the sketches.

**Cause.** The fingerprint covers the quantized values. The lab's node quantizes the same file to other values at another width, and no other node ever sees the file.

**First, partial fix, since deleted.** An upload has the same signs at every width. Each full node logs a digest of the signs of every accepted update's audit pieces, and refuses them at another width.
In the tester's case on real nodes, all five replays are now refused as `exact_replay`. Signs that were accepted twice, or of fewer than 32 blocks, do not identify an upload and are exempt.

**Cost.** One more fsync per round, and 8 bytes of disk per accepted update. After a vote the earlier digests are in memory too.

**What remained.**

- The log begins with protocol version 4, because release 0.3.0 cannot read it. A lost disk or other audit stripes void a node's log.
- A lab's repeat on the same base model is paid once per width. Its node cannot mark it as a repeat, and a refusal would stall a trainer with a fixed seed.

**Not adopted.** A fingerprint of the signs alone would need no log. But it would match none in the tables of versions 2 and 3, so all their updates could be paid again without any vote.
It would also refuse honest updates whose signs recur. A fingerprint of the file could not be verified.

**Fix.** From protocol version 5 on, no amendment changes `update_bits`, so an upload has one fingerprint. A run that needs another width founds a new network from a checkpoint.
In a network that changed its width under an earlier version, an upload from before that vote can be paid once more.

**Why that stays.** Of such an upload, the tables keep only hashes of its encoding at the old width, and the migration to version 5 deletes the log of signs. The new pieces do not determine the old levels, because both encodings round.
Take two files with equal pieces at the new width and different ones at the old, of which one was accepted. The nodes receive the same bytes for both, and can only guess old levels until a hash matches. So they pay the replay, or refuse a new update.
Deleting the log was a choice, but it began only with version 4, and a lost disk voided it.

**Test.** `TestUpdateBitsAreFixedFromVersion5`.
