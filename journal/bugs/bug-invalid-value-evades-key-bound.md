# An out-of-range integer disables the bound on a proposal's unknown keys

Status: fixed

**Found by** a model-run tester of follow-up fixes.

**Symptom.** With `y=99999999999999999999` before 2,700 unknown tables, a proposal again cost 0.54 s of CPU time.

**Cause.** The pass that counts the keys stopped at that value and ignored its error. The strict decoder does not parse the values of unknown keys,
and went on.

**Fix.** That error refuses the text.

**Test.** One more shape in `TestAmendmentOfAnyShapeIsCheapToRefuse`.
