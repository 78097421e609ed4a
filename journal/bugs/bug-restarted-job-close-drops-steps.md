# `close()` of a restarted trainer dropped its steps in a long round

Status: fixed

- **Found by:** a model-run tester of the clients.
- **How it showed:** With a period of 10 minutes, a second job started in the round in which the first had published. After 15 s it closed with 300 unpublished steps.
- **Cause:** The short default timeout, which is for an update that the node holds, also applied to steps that wait for the next round.
- **Fix:** By default, `close()` waits for the next round whenever it has steps for it.
- **Cost:** Such a job holds its GPUs for the rest of the round, unless `close_timeout` is set.
- **Test:** `test_close` in `python/tests/test_schedule.py`.
