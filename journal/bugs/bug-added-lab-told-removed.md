# A lab that a vote had just added was told that it was removed

Status: fixed

**Found by** the roster.

**Symptom.** `key_refused` was briefly true when the vote took effect, and `jinhollow train` exited. No release had this bug.

**Cause.** A new member keeps the refusals from before the vote, and a node without peers reported them at once.

**Fix.** On a node that did not start as a member, the refusals must last 90 s. A delay for every node was tried first, and made the alert late.

**Test.** `TestKeyIsRefusedOnlyByMoreThanFaultBound`.
