# The refusals from both sides of a partition add up to a quorum

Status: fixed

**Found by** `TestClockScenarios`, when a new protocol version changed its random draws.

**Symptom.** Half of the full nodes were cut off for a minute while the updates were in transit. In 3 of 24 seeds an honest update was rejected a second after the partition had healed.

**Cause.** One side lacked a piece, and the other lacked verdicts, so both refused the update as `unavailable`. Neither had a quorum. After the healing the refusals arrived a round trip before the piece, and every node abandoned the update.

**Fix.** A refusal restarts the timeout of a stalled update if the node has refused it too, and has seen neither a quorum nor another refusal for a whole timeout. All 24 seeds pass.

**Cost.** If the quorum of refusals needs a node that is over 3 s slower than the others, the round takes up to one more `straggler_timeout`.

**Test.** `TestRefusalsFromAHealedPartitionRestartTheTimeout`.
