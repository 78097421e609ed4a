# Two headers of an old round give no evidence

Status: fixed

**Found by** a model-run tester, on real processes of 0.5.0.

**Symptom.** A lab submits two conflicting headers of a round that is 11 rounds old, in which it had published nothing. No node bans it.

**Cause.** Headers of rounds that had left the memory were compared only with the stored ones, and not with each other.

**Fix.** A full node keeps each lab's last 8 such headers, and compares a new one with them. A lab can evade that with 8 headers of other rounds in between, and gains nothing by it: the round is decided.

The first version took only headers that were over 8 rounds late. A model-run tester sent one header 3 rounds late and the other 11: the first was neither stored nor kept. Every header that arrives after its round now counts as late.

**What remains.** Late headers are not gossiped, so two that reach disjoint sets of full nodes never meet. Neither has any effect.

**Tests.** `TestTwoHeadersOfAnOldRoundAreEvidence` and `TestLateHeaderIsComparedAfterItsRoundHasLeftTheMemory`.
