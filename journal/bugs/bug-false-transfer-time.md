# The wait for the deadline counted as transfer time

Status: fixed

**Found by** a model-run tester who checked request histories.

**Symptom.** After one round with f full nodes down, every lab had an alert about slow links, and was advised to publish 58 s earlier for many rounds.

**Cause.** If the last endorsement came over 3 s after the closing, the sample ran from the median header, including the minutes in which stored updates had waited.

**Fix.** Before the closing, the sample counts only the time that nine tenths of the updates took to this node, or the time until a slower holder's last progress note.

**Test.** `TestWaitForTheDeadlineIsNoTransferTime`.
