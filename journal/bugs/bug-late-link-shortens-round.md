# A node whose links come up late closes a running round early

Status: fixed

**Found by** a model-run tester of follow-up fixes.

**Symptom.** After a staggered shutdown, the last full node had no link for its first 4 s. The round then closed 39 s before the reported deadline,
and every lab was `late`.

**Cause.** The node applied its stored timer 2 s after its start, whether or not it had reached anybody.

**Fix.** The 2 s count from the time at which it has reached a quorum, before which it signs nothing anyway.

**Test.** `TestStoredTimerOfANodeWithLateLinksDoesNotShortenARunningRound`.
