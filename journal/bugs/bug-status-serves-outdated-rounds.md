# The status served outdated or incomplete recent rounds

Status: fixed

**Found by** a model-run tester (the shutdown) and a model-run review (the read error). The fix was not run on real processes.

**Symptom.** During a shutdown, a finalized round had `model_moved: false`. After a read error, `recent_rounds` and `last_rollback` were missing until the next round. `model rollback` needs the latter to refuse a repetition.

**Cause.** A shutdown cancels the request's context, so the status used a list from before the model. The cache also kept the result of a failed read.

**Fix.** A cancelled request still waits for the list, and an earlier list omits rounds that were finalized since. A failed read is cached for 1 s. The status has `last_rollback_unknown` if it may lack a rollback, and `model rollback` then proposes nothing without `--again`.

**Tests.** `TestStatusDuringAShutdownHasTheFinalizedRound` and `TestStatusDoesNotCacheAReadError` fail without the fix.
