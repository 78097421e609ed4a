# A lab could choose another digest for the same values

Status: fixed

**Found by** a model-run review of protocol version 4, before its release.

**Symptom.** With a stripe count that is no power of two, all pieces of a tree with a nonzero padding leaf verified. Two identical updates could so have different digests, and both be accepted.

**Cause.** A holder took every sibling from the proof, also those beyond the last stripe.

**Fix.** Such a sibling counts as zero. The digests of honest labs do not change.

**Test.** `TestPiecesOfATreeWithANonzeroPaddingLeafGiveNoCommonDigest`.
