# A delegate ends or postpones a vote by several proposals at once

Status: fixed

**Found by** a model-run tester, on real processes.

**Symptom.** Two routine proposals together superseded a pending vote on both durations. Seven delayed the delegate's demotion by up to 8 rounds.

**Cause.** A delegator checked each proposal alone, and signed all in one pass before any had its quorum.

**Fix.** A pass signs one proposal, the one with the most approvals, so the next pass sees its quorum and waits. A delegator also signs nothing that overwrites a value of a proposal
outside the scope that it has approved itself. Waiting until a signed proposal has taken effect was rejected: delegators that had signed different ones would wait for good.

**Cost.** One delegated approval per second. If the delegators need another faulty node for a quorum, that node can still complete several proposals at once.

**Test.** `TestDelegatorsApproveOneProposalAtATime` and `TestDelegatorDoesNotOverwriteAProposalThatItHasApproved`.
