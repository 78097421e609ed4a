# The override never signed in a decided round

Status: fixed

**Found by** a model-run tester of upgrades and recovery procedures.

**Symptom.** Two of four full nodes lost their disks between the decision and the model certificate. `--force-signing` did not resume the round, and the status
gave no reason.

**Cause.** The forced node waited for its key's events, which a round with a decision certificate no longer admits.

**Fix.** Such a round creates no events either, so the node does not wait there. Elsewhere `not_signing_reason` names the wait.

**Test.** `TestForcedNodeSignsNotesOfADecidedRoundWithoutItsEvents`, `TestOverrideResumesFromEveryPhaseOfARound`.
