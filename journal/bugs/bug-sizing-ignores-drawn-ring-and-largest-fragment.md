# `genesis create` sizes by the first ring and the mean fragment

Status: fixed

**Found by** a model-run tester, on real processes.

**Symptom.** For 600 uneven links it printed a period of 2m6s, where the drawn ring needs 2m48s. For a tensor of shape [1, 1.5e9] it printed half of the memory and a hundredth of the link.

**Cause.** It used the layout and the fragment of round 1.

**Fix.** It takes the larger needs of both rings, and the largest fragment. The chosen period can be longer. A row of over 1.25B values still cannot be cut, because clients address fragments by rows; the command warns of it.

**Test.** `TestSizingCoversTheDrawnRing` and `TestSizingCoversTheLargestFragment`.
