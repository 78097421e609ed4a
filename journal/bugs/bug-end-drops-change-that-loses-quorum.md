# The end of the run drops an approved rollback after a key replacement

Status: fixed

**Found by** a model-run tester, on real processes.

**Symptom.** A key replacement, a rollback and the end got their quorums in that order. The new key voided an approval of the rollback, and the run ended without it.

**Cause.** The end waits only for proposals that have a quorum, and `CheckAgreed` did not count approvals under the other approved changes.

**Fix.** A node refuses to approve the end while one approved change can cost another its quorum, and afterwards until that one is approved again or cancelled.

**Cost.** The first check is pairwise. A node that restarts forgets that a proposal has lost its quorum.

**Test.** `TestCheckAgreedRefusesExactlyWhatEndangersAnApprovedChange` and `TestEndIsRefusedWhileAProposalHasLostItsQuorum`.
