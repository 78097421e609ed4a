# One node's progress notes hold every publish lead at its maximum

Status: fixed

**Found by** a model-run tester, on real processes.

**Symptom.** One of two faulty full nodes reported no progress until each closing, and both uploaded just after it. Every honest lab was then advised to publish half a period before the deadline, instead of 3 s.

**Cause.** One creator's note with less progress than the own made the whole time until that note count as transfer time. That time is the lead itself, so the lead fed on itself.

**Fix.** The time counts only until the latest such note of the (f+1)-th slowest creator.

**Cost.** Up to f slow honest holders no longer raise the measurement before the closing. Substitutes replace them, and the time after the closing still counts.

**Test.** `TestWaitForTheDeadlineIsNoTransferTime`.
