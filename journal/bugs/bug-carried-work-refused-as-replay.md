# Work that a lab carried through unmoved rounds was refused as `replay`

Status: fixed

**Found by** a model-run tester of the PyTorch client, and another of users' workflows.

**Symptom.** When absent labs returned, the steady labs' updates were refused, and their clients dropped nine rounds of work. A short last round, or a restart of the nodes, did the same.

**Cause.** After a round that does not move the model, the next update contains the last one. The audit took that as its source.

**Fix.** A lab's updates on the present base model are not its sources. A node finds those rounds by the sketch of the outer momentum, which older data directories have too.
An update that continues an accepted carried one is no replay of another lab's either, and its bound on the norm grows by 1 per carried round.
Judging the difference to the carried update was not built: one step after fifty is below the rounding error. The cost: a lab that has trained once on a base model is paid for noisy repeats until the model moves.

**Test.** `TestCarriedWorkIsNoReplayUntilTheModelMoves`, `TestWorkOfManyUnmovedRoundsIsApproved`.
