# Labs whose updates are all alike were refused as `copy`

Status: fixed

**Found by** a model-run tester of users' workflows (AdaLoRA), and another of the audit (dead ReLU units).

**Symptom.** All labs but one were refused, and the model stopped.

**Cause.** A penalty or weight decay that does not depend on the data filled the sample, and the bound of 0.995 applied even if every pair of labs exceeded it.

**Fix.** Any statistical check that would refuse over a third of the weight is waived for the round, and so are all that refuse if together they would prevent a step. Above a typical
agreement of 0.95 only identical updates are copies. The cost: in such rounds a copy with a little noise is paid.

**Test.** `TestUpdatesThatAPenaltyDominatesAreNoCopies`, `TestNearIdenticalUpdatesOfOverAThirdOfTheWeightAreNoCopies`, `TestCheckThatRefusesOverAThirdOfTheWeightIsWaived`,
`TestChecksThatTogetherPreventAStepAreWaived`.
