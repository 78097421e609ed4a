# Approved changes take effect one per round

Status: open

**Found by** a model-run tester, on real processes.

**Symptom.** Six proposals that had their quorum in round 2 took effect in rounds 3 to 8, in the order of their digests.

**Cause.** A decision has one amendment.

**Fix.** None was built. Two were considered:

- An event carries several changes, and the decision their merged text. Each needs its own approvals, 27 kB at 600 full nodes, and a faulty node could offer any subset as a new variant.
- Each node approves the merged text of all approved changes. That needs a format for what it includes, and races with the round that has already opened.

No approved change is dropped by the wait: see [the end of the run](bug-end-overtakes-approved-change.md).

**Test.** `TestApprovedChangesTakeEffectWithinTwoRounds`, which is expected to fail.
