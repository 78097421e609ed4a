# A rank that gives up waiting for the others never exits

Status: fixed

**Found by** the random runs of `python/tests/preemption.py`.

**Symptom.** SIGTERM killed the workers of an FSDP2 job with a handler, and rank 1 raised that inside `evaluate`. The update was published, but neither rank exited.

**Cause.** Rank 1 waited 30 s to share its error, and then left that message pending. The destructor of a Gloo backend waits for its work, so rank 1 waited for
rank 0 at its exit, and rank 0 for rank 1 in an all-gather. The first guess was the 30 s alone: with a shorter wait, the job still ran after 60 s.

**Fix.** A backend with abandoned work is never destroyed. After SIGTERM the wait ends 3 s after the publication.

**Test.** "dead workers while a rank evaluates" in `test_preemption.py`.

**Cost.** Such a backend keeps its threads and sockets until the process ends.
