# A lab could take another lab's value digest without knowing its update

Status: fixed

**Found by** a model-run review of protocol version 5, before its release.

**Symptom.** A lab that can predict the first 64 nonzero blocks of each stripe builds an update with another lab's value digest. The table then rejects one of the two as a duplicate, by a priority that is known in advance.
Those are the first 4,096 values per stripe. If a fragment starts with embedding rows of unused tokens, weight decay alone determines them. The forgery was run on a synthetic piece, not in training.

**Cause.** A leaf hashed only those blocks and the fingerprint term, which is public and takes about a second to forge.

**Fix.** A leaf hashes three sums over all blocks, of which only 48 bits are public. They come from the fingerprint's pass, at two additions per block, so the sample is gone.

**Test.** `TestFingerprintAndPredictableBlocksDoNotGiveTheValueDigest`.
