# With faulty full nodes, two identical updates can both be paid

Status: fixed

**Found by** a model-run tester of voting.

**Symptom.** Two of seven full nodes approve copies, and one of two labs with the same update reveals its key late. Both are accepted.

**Cause.** Honest nodes that stopped waiting approve the early update, and the others the one that the seed prefers. Two majorities need not share an honest node.

**Attempts.** The table could keep one of the accepts with equal fingerprints, or a node could refuse an update while a preferred header has its fingerprint. Both are worse than the bug.
Headers are public before the closing, and a fingerprint is a sum of 48 bits that a lab can choose. So one faulty lab could have a chosen honest update refused in half of the rounds.
A fix needs a collision-resistant identity of the values in the header, and so a new protocol version. The model is not harmed beyond what those labs' weight permits.

**Fix.** A header of protocol version 4 has a digest of the values, which each holder verifies from its piece. The table accepts a digest once. The lab and the holders hash each piece once more.
For a whole update of 40M parameters that took 24 to 55 ms of one core, about ten times the fingerprint (`BenchmarkComputeValueDigest`, eight runs on a busy AMD EPYC).
A full node that audits 4 GB per round would so spend 6 to 14 s. A network keeps the bug until it votes for version 4.
A second header that differs only in this digest cannot be accepted, and becomes evidence only where one node sees both.

**Tests.** `TestTableAcceptsOneOfIdenticalUpdates`, `TestPiecesWithoutTheValueDigestOfTheirHeaderAreMalformed`, `FuzzComputeValueDigest`,
`TestHeadersThatDifferOnlyInTheirClaimsAreEvidence`.
