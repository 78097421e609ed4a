# Added labs that never start are admitted, and then stop the model

Status: fixed

**Found by** a model-run tester, on real nodes.

**Symptom.** A vote added four labs to four founders, and none of them started. After one round with all founders, three founders no longer moved the model.

**Cause.** The joining labs were admitted for good in the first round that reached half of the enlarged roster, also if the earlier labs reached it alone.

**Fix.** Under protocol version 6 that admission is [provisional](../active-weight.md#version-6-admission-is-provisional-until-the-new-labs-have-started) until a round accepts half of the new labs' weight.

**Test.** `TestAddedLabsThatHaveNotStartedNeverStopTheModel`.
