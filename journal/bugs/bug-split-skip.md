# A faulty full node can leave a skipped round without a model

Status: fixed

**Found by** a model-run check of the code.

**Symptom.** Two of four operators request a skip, the faulty node shows its own request to one node only, and the lost data returns. One correct node has
signed the skip and two sign the model. No command gives either a quorum. For the same reason a node that has signed a model and then skipped refuses
`recompute`.

**Cause.** The choice between the skip and the model is an agreement, and it has a single round of signatures that cannot be withdrawn.

**Attempts.** Two rules were worked through, and both are unsafe. Say A has signed the skip, B and C the model, and D is silent. If A may also sign the model: A
cannot tell this from B being faulty and D slow, and then A, B and D certify the skip while A, B and C certify the model. If B may also sign the skip: B cannot
tell this from A being faulty and D slow, and then B, C and D certify the model, and A, B and a C that acts alike the skip. A fix needs a vote on the skip
before any model signature, or numbered attempts in the signed statement, and so a new protocol version.

**Fix.** Under protocol version 4 a binary agreement precedes any signature of the skip, or releases the requests. Ordinary rounds send nothing more.
Its notes share the [limit of the attestations](bug-skip-agreement-exhausts-notes.md). A network keeps the bug until it votes for version 4.

**Tests.** `TestRoundFinishesAlthoughAFaultyNodeSplitsTheSkip`, `TestRecomputeSucceedsAfterAWrongSignatureAndASkip`, `FuzzSkipAgreement`.
