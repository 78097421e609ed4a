# A loop that validated each model published one step in every round

Status: fixed

- **Found by:** a model-run tester of the clients.
- **How it showed:** With a period of 12 s, a loop validated each certified model for 6.6 s. From round 2 on, every update had 1 step instead of 50.
- **Cause:** The gap counted as a step's duration, so the next step seemed to end after the publish time.
- **Fix:** The first step after a load counts as at most as long as the last step that followed no load, unless [the gap repeats](bug-repeated-gap-misses-rounds.md).
- **Rejected:** Ignoring every single long step. A loop that evaluates every few steps would then run past the deadline, and lose its round.
- **Limits:** A long gap later in a round still ends its training if another would not fit. Steps that suddenly take over half a period can miss one round.
- **Test:** `test_gap_after_each_load_does_not_end_training` in `python/tests/test_schedule.py`.
