# A quorum proposes the same change, and it never passes

Status: fixed

**Found by** a model-run tester, on real processes.

**Symptom.** A node that had been down during another vote ran `roster propose` right after its start. Its proposal and the pending one with the same text stayed at 1 and 2 approvals.

**Cause.** A digest includes the config, and peers had not yet resent the pending proposal.

**Fix.** For a minute, and while its own proposal is pending, a node also approves those with the same text. Without that limit a faulty node could collect the approvals under a second digest, which a cancellation would miss.
Waiting for the peers' proposals instead would not cover two that cross in transit.

**Test.** `TestProposalsWithOneTextUnderTwoConfigsShareAQuorum`.
