# Trainers that started late in a round erased the work that other labs had carried

Status: fixed

- **Found by:** a model-run tester of the clients.
- **How it showed:** Two of seven labs trained through four rounds that did not move the model. Two more started after their publish time, and published one step at learning rate 0. The model moved, and the running labs had a `clip_factor` of 2.8e-10.
- **Cause:** An update was due after any single step once the publish time had passed. It has the lab's full weight, so it became the reference norm.
- **Fix:** A first update needs `steps_per_round` steps, or an eighth of a period after its first step. Otherwise the lab skips the round, and its steps go into the next update, as after a trainer's restart. The same holds after an overwrite restores the certified weights. In the original case the model now does not move, and the carried work stays.
- **Cost:** A late starter is `missing`, without credit, in its first round, which then lasts until its deadline. So was a lab with steps of 13 s at a period of 20 s.
- **Limits:** Carried work is still clipped to the size of the others' updates: to 19% when the new labs started with the round, and to 8% when they had little more than a third of a period. The minimum time allows a shorter update. `close()` still publishes any number of steps, and so can a running trainer that enters a round late, as after an outage.
- **Tests:** `test_late_starters_publish_all_steps_in_next_round` and `test_deferred_steps_are_published_on_moved_model` in `python/tests/test_short_updates.py`, and `test_steps_after_late_fault_are_deferred` in `python/tests/test_schedule.py`.
