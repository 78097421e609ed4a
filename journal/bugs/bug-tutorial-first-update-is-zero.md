# The tutorial's trainer published a zero update after a start in the second half of a round

Status: fixed

- **Found by:** a model-run tester of the clients.
- **How it showed:** The first step, at learning rate 0, was published and refused as `norm_too_small`. The client dropped the 29 steps that followed, and reset the optimizer's state.
- **Cause:** The first publish time is up to half a period early, so the update was due at the first step. Nothing checked that a parameter had changed.
- **Fix:** A first update has a [minimum training time](bug-late-starters-discard-carried-work.md), and a snapshot whose parameters equal the base is never published. In the original case no step is dropped, the state is kept, and the next round accepts the update.
- **Cost:** The lab is `missing` in the round of its start.
- **Not changed:** Growth from an empty optimizer state still counts after a refusal. A loss spike in the first round has no other baseline.
- **Test:** `test_update_without_change_is_not_published` in `python/tests/test_schedule.py`.
