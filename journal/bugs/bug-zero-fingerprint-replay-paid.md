# Exact replays of an update with the fingerprint 0 were paid

Status: fixed

**Found by** a model-run tester of voting.

**Symptom.** A lab chose one bit plane so that its fingerprint was 0, and was paid for the same bytes in every round.

**Cause.** The check exempted that fingerprint as that of the zero update.

**Fix.** The exemption ends with the first nonzero piece.

**Test.** `TestChosenFingerprintOfZeroIsPaidOnce`.
