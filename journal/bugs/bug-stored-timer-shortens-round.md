# A stored timer shortened a running round

Status: fixed

**Found by** a model-run tester (delivery timeouts and timers).

**Symptom.** After a staggered shutdown, the start of the last full node closed the round 41 s before the reported deadline, and every lab was `late`.

**Cause.** The records of different stop times differ by up to a period. The (f+1)-th short timer lowered every deadline, whenever its node started.

**Fix.** A starting node reports no deadline for 2 s. If f+1 full nodes report theirs meanwhile, it discards its record and follows them. Otherwise it applies the record.
The cost: full nodes that restart together become current at least 2 s after their start, and after a staggered start the round can follow the longer timers.
A node that applies a short record among at most f others still passes its deadline alone.

That rule needed two corrections, for [late links](bug-late-link-shortens-round.md) and for [one old record](bug-stale-timer-extends-round.md).

**Test.** `TestStoredTimerDoesNotShortenARunningRound`.
