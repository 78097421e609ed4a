# After a rollback to the round's base, every trainer published the discarded work again

Status: fixed

- **Found by:** a model-run tester of the clients.
- **How it showed:** Bad data affected round 3, in which the operators ran `model rollback 2`. Model 4 had the damage: its mean bias was 0.435, and that of model 2 was 0.025.
- **Cause:** The model hash was unchanged, so the client carried the work as after a round with too few updates.
- **Fix:** After any rollback, the client drops its carried work and its steps, and loads the certified weights.
- **Test:** `test_rollback_to_base_model_drops_work_of_its_round` in `python/tests/test_end_states.py`.
