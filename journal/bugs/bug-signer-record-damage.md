# A flipped bit in the signer record blocked the start

Status: fixed

**Found by** a model-run tester of disk faults.

**Symptom.** 37 of 200 flips in `signer.json` gave an error that blamed the genesis file, the key or the release. Others changed a round silently.

**Cause.** The record had no checksum.

**Fix.** It has one, and a mismatch counts as a lost disk. Older releases ignore the field, and their records open as before.

**Test.** `TestEveryBitFlipInTheSignerRecordCountsAsALostRecord`.
