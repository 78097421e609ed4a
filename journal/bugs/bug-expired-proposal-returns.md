# An expired proposal takes effect after a restart

Status: fixed

**Found by** a model-run tester, on real processes.

**Symptom.** A proposal added lab `h` with a key that had leaked, and expired when a second one added `h`. After the removal of `h` and of a full node, one node restarted, and the leaked key entered the roster.

**Cause.** A duplicate name made the proposal invalid only for as long as the name was taken, and a start admits every stored proposal that is valid.

**Fix.** Names and addresses are subjects, and a proposal whose effects were all overwritten stays expired. `--cancel` also takes an expired proposal.
Two reasons remain reversible, and need `--cancel` to be final: that no lab would have any weight, and the lack of a sponsor.

**Test.** The cases that end with "again" in `TestProposalSurvivesExactlyTheChangesThatItDoesNotConflictWith`.
