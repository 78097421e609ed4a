# The test of DeepSpeed misses round 1 on a loaded machine

Status: fixed

- **Found by:** a full run of the tests under load.
- **How it showed:** The job's update of round 1 was `missing`, and its later ones were accepted.
- **Cause:** The test, not the client. A process's first test with ranks started its network, and only then the fork server, which imports Transformers, Lightning and PEFT. With a sixth of a core that took 99 s of the round's 120 s. DeepSpeed's own start took the rest.
- **Fix:** The fork server has finished its imports before the network starts. The period, the timeouts and the assertions are unchanged.
- **Test:** `test_deepspeed_steps_from_each_certified_model[1-1]` on one core beside five busy loops, which failed before the fix.
