# In a model of only averaged tensors, zero updates were paid

Status: fixed

**Found by** a model-run tester of the audit's fixes.

**Symptom.** A lab that published zeros was paid in every round.

**Cause.** The norm ignores averaged values, so the typical update counted as zero too.

**Fix.** An update with the fingerprint 0 and zero audit pieces is refused if the typical one has dense averaged values. Where those are sparse it is not, because an honest update may then be zero on the audit stripes only.

**Test.** `TestZeroUpdateOfAveragedValuesIsRefused`.
