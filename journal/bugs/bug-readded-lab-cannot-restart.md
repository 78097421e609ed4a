# A lab that was removed and added again never starts again

Status: fixed

**Found by** a model-run tester of roster changes.

**Symptom.** Every start exited with "the data directory belongs to participant 4, but the key is that of participant 5".

**Cause.** The signer's record holds the number of the process's first session, and the start compared it with the present one. The outcome of a retry
and the recent rounds also read old tables under the new number.

**Fix.** The start accepts any earlier number of the lab, which the certified configs link by key, also across a key replacement. A question about a
round finds the key in that round's config. It has no cost.

**Test.** `TestLabThatIsAddedAgainRestarts`.
