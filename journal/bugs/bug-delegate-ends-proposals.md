# A delegate ends any pending vote

Status: fixed

**Found by** a model-run tester, on real processes.

**Symptom.** With the default scope, a delegate ended the replacement of its own key by a change of its link rate, and a pending rollback by 33 changes of `link_mbit`.

**Cause.** Any shared participant or setting was a conflict, and every change counted towards the age limit. By reading, a delegate could also postpone an approved change for good, with a lower digest in each round.

**Fix.** See [surviving-proposals](../surviving-proposals.md#version-6). A stale proposal now needs `--cancel`.

**Test.** `TestDelegateNeitherEndsNorPostponesAVoteOutsideItsScope` and `TestProposalSurvivesExactlyTheChangesThatItDoesNotConflictWith`.
