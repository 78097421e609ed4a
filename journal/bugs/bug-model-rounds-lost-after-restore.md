# A restored full node did not fetch the models beyond the last 8 rounds

Status: fixed

**Found by** a model-run tester of the operator's tools.

**Symptom.** Four full nodes with `model_rounds = 100` replaced their disks one at a time after the run had ended. Of 64 models, 46 were then lost everywhere.

**Cause.** The backfill listed aggregates only for the rounds that every full node must serve.

**Fix.** It continues back through `model_rounds`, one checkpoint interval at a time, and waits at the first that no peer supplies. Among those rounds it fetches the
checkpoint of a skip or a rollback only if an aggregate follows it; any other repeats an earlier model.
Cost: within the backfill's budget, an ended run of a large model needs about 25 minutes per 4 rounds, by arithmetic.

**Test.** `TestLongerModelRoundsSurviveTheReplacementOfEveryDisk`.
