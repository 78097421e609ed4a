# A loop that validated and saved checkpoints published 4 steps per round

Status: fixed

**Found by** a model-run tester of the client fixes, on real processes.

**How it showed.** With a validation of 0.5 periods after each load and checkpoints of 0.15, the updates fell from about 100 steps to 4 for 8 rounds.

**Cause.** The rule for a [repeated gap](bug-repeated-gap-misses-rounds.md) took any gap above an eighth of a period for a repetition of the one after the load.

**Fix.** The gap must also be over half as long as that one.

**Test.** `test_gap_after_load_counts_once_similar_gap_has_missed_round`, with a gap of 0.3 periods.
