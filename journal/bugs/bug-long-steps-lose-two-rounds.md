# With very long steps, a starting trainer misses two rounds

Status: fixed

- **Found by:** a model-run tester of the trainers' fixes.
- **How it showed:** With `overlap=False`, a period of 20 s and steps of 13.5 s, the first two rounds were `missing`.
- **Cause:** From reading: the [deferral of a short first update](bug-late-starters-discard-carried-work.md) introduced it. After the load, deferred steps wait for one more step, which ends after the deadline.
- **Fix:** A load publishes the kept steps if another step would miss the round, also those of an overlap. It takes the shorter of the last two steps, so that one pause does not count. In the original case the second round is accepted, with the steps of the first.
- **Limit:** The first round is still `missing`, because one long first step may be a compilation with almost no training.
- **Tests:** `test_publish_times_and_step_counts` and `test_load_publishes_overlapped_steps_only_if_steps_are_long` in `python/tests/test_schedule.py`.
