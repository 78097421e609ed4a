# A delegate can make the nodes refuse a vote in every round

Status: fixed

**Found by** a model-run tester, on real nodes. Release 0.5.0 accepts those approvals.

**Symptom.** A `timing` delegate makes one routine proposal per round, which repeats the present period or changes its own capacity. All 54 approvals of another period, or of its removal, were refused in six rounds.

**Cause.** `CheckAgreed` refuses a proposal that conflicts with an approved one, and forgets it. The delegators signed the delegate's next proposal within a second of the change.
They also tested for fewer conflicts than `CheckAgreed` refuses, so a node signed routine proposals against a vote that it had approved.

**Fix.** Delegators sign nothing in the first round after a change, and use the same `CheckIndependent` as the refusal. [Approved changes are final](../approved-changes-are-final.md) has the options.
In the tester's three cases, the vote now passes in the round after the first refusal.

**Test.** `TestRoutineProposalsDelayAVoteByAtMostOneChange`.

**Cost.** A delegate's change that directly follows another change takes one round longer.
