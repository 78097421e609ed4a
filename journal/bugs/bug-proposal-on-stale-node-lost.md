# A node that is not current confirms a proposal that disappears

Status: fixed

**Found by** a model-run tester of roster changes.

**Symptom.** `roster propose` exited with 0 on a node that had missed a change, and no node ever listed the proposal.

**Cause.** The approval was signed for the node's own, obsolete config.

**Fix.** Proposing and approving wait up to 10 s for the node to be current, and otherwise fail with `not_current`. Cost: no vote is taken before a
quorum is online.

**Test.** `TestNodeThatIsNotCurrentConfirmsNoProposal`.
