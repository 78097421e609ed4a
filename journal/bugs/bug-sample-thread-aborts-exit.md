# A job aborts at its exit after SIGTERM

Status: fixed

**Found by** the case "next round is not loaded" of `test_job_publishes_after_signal`, in about 3% of its runs on three busy cores.

**Symptom.** The job published its updates and saved its checkpoint, and then ended with SIGABRT: "terminate called without an active exception".

**Cause.** Each load starts a daemon thread that fetches the round's sample and converts its indexes with PyTorch. Nothing waited for it. The interpreter ends such a thread when it next takes the GIL, which aborts inside C++.
The first guess, thread-local scratch tensors that are freed late, was wrong: a native backtrace showed additions and comparisons of tensors.

**Fix.** `Scorer.stop` waits for a conversion in progress, and prevents later ones.

**Tests.** `python/tests/test_scorer.py`. The case then passed 200 of 200 runs on the same cores.
