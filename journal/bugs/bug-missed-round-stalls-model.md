# After a missed round, a lab with little data was a `replay` in every round

Status: fixed

**Found by** a model-run tester of the audit's fixes. It was a regression of the fix for [carried work](bug-carried-work-refused-as-replay.md).

**Symptom.** Three of four labs published, one of them one epoch per round. After one round without a step, that lab was refused in every round, and the model never moved again.

**Cause.** A lab's own sources were discounted only if the newest was of the last round. After an unmoved round none is. The refusal left the model unmoved, so the state repeated.

**Fix.** An update whose lab has an older own sample passes if it meets either bound: that of the novelty, or that of the residual. This also covers a missed round that moved the model.
A replayer gains only the bound that applies when it misses no round.

**Test.** `TestEpochsAreNoReplaysAfterAMissedRound`.
