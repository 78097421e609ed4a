# An old upload is paid again after a vote on `update_bits`

Status: open

**Found by** a model-run tester of the operator's tools.

**How it showed.** After 262 rounds and a vote for 2 bits, a lab uploaded its files of rounds 1 to 5 again. All were accepted. A replay of the previous round was refused by the sketches.

**Cause.** The fingerprint covers the quantized values. The lab's node quantizes the same file to other values at another width, and no other node ever sees the file.

**Fix.** None was tried. A fingerprint of the file could not be verified. One of the signs alone might survive the vote, but changes signed bytes.

**Test.** `TestUploadKeepsItsFingerprintAtAnotherWidth`, expected to fail.
