# The status says `published` after a failed write of the header

Status: fixed

**Found by** a model-run tester of follow-up fixes.

**Symptom.** The publish got 503, and the round reopened with `published: true` but no header. `jinhollow train` did not repeat its update.

**Cause.** [The fix for a stop during a disk failure](bug-stop-exits-0-on-disk-failure.md) remembered a header that had never become durable.

**Fix.** Opening the round clears that memory, so the WAL decides. It has no cost.

**Test.** `TestUpdateWhoseHeaderWasNotStoredIsNotPublished`.
