# A replaced disk abstains until the upgrade vote, which it can block

Status: fixed

**Found by** a model-run tester, on real processes.

**Symptom.** A paused network of 0.4.0 has replaced its binaries, and has not voted to resume. A full node with a new disk never signs again. A second one of four stalls the network, so the vote cannot take effect.

**Cause.** An abstention ended only when a decision named the process, and no decision before version 5 names one.

**Fix.** In such rounds the directory takes session 0 two rounds after its first registration. Every process registers with a quorum in each of those rounds before it signs, so of two at least one finds the other.
The two rounds cover a process of the earlier release, which did not register.

The first attempt kept the directory's earlier sessions, and so had to leave the node in standby for good: a copy would not take the original for another process. The directory now forgets them.

**Tests.** `TestAbstentionEndsAfterTwoRoundsIfNoDecisionNamesASession`. `TestNoInterleavingOfProcessesSignsTwiceWithoutSessions` checks the safety.
