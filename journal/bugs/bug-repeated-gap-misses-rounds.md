# A loop that repeated its gap after a load missed every second round

Status: fixed

- **Found by:** a model-run tester of the clients.
- **How it showed:** An on-policy loop generated samples for 0.55 periods, after every 20 steps and after each load. Rounds 2, 4 and 6 were `missing`.
- **Cause:** A regression from [discounting the gap after a load](bug-gap-after-load-publishes-single-step.md). The loop began a second gap, which crossed the deadline.
- **Fix:** Once a gap of over an eighth of a period and under twice the gap after the load has missed a round, the gap after a load counts in full: for 8 rounds, and for 8 times as many after each further miss.
- **Cost:** Such a loop misses one round first, and can miss one at each expiry. One pause of that length across the deadline gives a loop that validates each model for over half a period 8 short updates.
- **Test:** `test_gap_after_load_counts_once_similar_gap_has_missed_round` in `python/tests/test_schedule.py`.
