# A repeated unknown table evades the bound on a proposal's cost

Status: fixed

**Found by** a model-run tester of the limits on peers.

**Symptom.** A proposal with `[[x]]` 2,700 times cost 0.43 s of CPU time and gave an error of 80 kB.

**Cause.** The bound counted an unknown key once, but the decoder reports each occurrence, with a pass over the text.

**Fix.** The values below an unknown key count too. A valid amendment has no unknown key, so none is refused.

**Test.** Three more shapes in `TestAmendmentOfAnyShapeIsCheapToRefuse`.
