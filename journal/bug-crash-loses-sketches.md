# A crash between a decision and its model loses the round's sketches

Status: open

**Found by** a model-run review of the storage fixes. It was not run on real processes.

**Symptom.** After the restart, the audit approves a noisy replay of an update of that round (3 of 3 runs). Nine runs with only honest updates had no refusal. [Exact replays](bug-crash-loses-replay-digests.md) are refused.

**Cause.** Only `Round.Close` stores sketches and samples, and a decided round is not audited again.

**Attempts.** None was built. The sketches could be stored with the pending digests, but the samples would have to be too: without them the audit can refuse an honest lab with a fixed data order.

**Tests.** `TestNoisyReplayIsRefusedAfterACrashBeforeTheRoundCloses` is expected to fail.
