# Labs that were just added hide the warning that a proposal stops the model

Status: fixed

**Found by** `votes.txtar`, which failed in about 1 of 20 runs beside load.

**Symptom.** In the first round after 600 labs were added, a change of a founder's weight had no warning that the model would stop.

**Cause.** A lab without a missed round counted as publishing, and an added lab has none in its first round.

**Fix.** Joining labs do not count as publishing in the first round of a config.

**Test.** `TestLabsThatWereJustAddedDoNotHideTheWarningOfAStop`.
