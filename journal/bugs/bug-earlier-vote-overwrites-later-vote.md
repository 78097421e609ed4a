# Of two approved values of one setting, the earlier one wins

Status: fixed

**Found by** a model-run tester, on real processes.

**Symptom.** A quorum approved `outer_rate = 0.9` with one weight, and then `outer_rate = 0.3` with another. The rate was 0.3 for a round, and then 0.9.
In the same way a delegate reverted a vote on `round_period`, by a routine proposal that repeated the present period.

**Cause.** Since version 6, a proposal survives a change that overwrites only a part of it, and the digests order the two.

**Fix.** A node refuses to approve a proposal if the result depends on its order with one that has its quorum. Strict conflicts would fix it too, but let a [delegate end any vote](bug-delegate-ends-proposals.md).

**Cost.** The second vote waits for the first. The check is each node's policy: it does not order two proposals whose last approvals are given at the same instant.

**Test.** `TestCheckAgreedRefusesExactlyWhatEndangersAnApprovedChange`.
