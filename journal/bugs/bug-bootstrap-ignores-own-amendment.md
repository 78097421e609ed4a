# A bootstrap document of the round that replaced the full nodes has no effect

Status: fixed

**Found by** a model-run tester, on real processes.

**Symptom.** A vote replaces all full nodes while a lab is offline. The lab takes the newest document of a removed node as `bootstrap_file`, and reaches nobody. If the vote also ended the run, no later document exists.

**Cause.** `ReadLastConfig` followed the document's transitions, which are those of earlier rounds, and not its own certified amendment.

**Fix.** It verifies that amendment as one more transition.

**Test.** `TestLastConfigFollowsTheAmendmentOfTheDocumentsOwnRound`.
