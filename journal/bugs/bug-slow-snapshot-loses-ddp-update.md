# Under DDP, SIGTERM publishes nothing if rank 0's snapshot takes over 3 s

Status: fixed

**Found by** a model-run tester.

**Symptom.** With rank 0 paused for 3.5 s in its snapshot, the job ended with "Connection closed by peer" and no update.

**Cause.** The replica timed out, but its message stayed queued and completed rank 0's. Rank 0 then summed the report on the same channel, without a timeout.

**Fix.** The sum and the broadcast of a load have the timeout of the other messages, after which rank 0 continues alone.

**Test.** `test_rank_0_publishes_after_replica_has_timed_out` in `test_termination_snapshots.py`.

**Cost.** Such an update reports only rank 0's loss and tokens, and may wait 3 s more. If the replica has exited, rank 0's loop still ends with Gloo's error after the publication.
