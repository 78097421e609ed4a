# A delegate can make the nodes refuse a vote in every round

Status: open

**Found by** a model-run tester, on real nodes. Release 0.5.0 accepts those approvals.

**Symptom.** A `timing` delegate makes one routine proposal per round, which repeats the present period or changes its own capacity. All 54 approvals of another period, or of its removal, were refused in six rounds.

**Cause.** `CheckAgreed` refuses a proposal that conflicts with an approved one, and forgets it. So the delegators sign the delegate's next proposal.

**Not tried.** After such a refusal, a node could sign nothing for its delegate for some rounds. By the code, `roster delegate --revoke` ends it. There is no test yet.
