# Python tests depend on the garbage collector, on an exit and on a shared directory

Status: fixed

**Found by** one failure of `test_steps_are_published_after_exception_in_any_function[handler-True]`, whose output was lost, and by reading all tests after [a race in CI](bug-ranks-race-on-checkpoint-directory.md).

| Test | Cause | Fix |
|---|---|---|
| That of the interrupts | It records the calls of one job, and sends the signal at each of them in a job of its own. A collection during the recording adds the finalizer of an earlier `Lab`, which no later job calls. That job gets no signal, and only this case needs one to publish | No collection runs during a job |
| Those that restart a node | They started the second process 1 s after the signal, or once the first had closed its port. It exits if the first still locks the data directory | `restart_node` waits for the exit |
| `test_labs_with_one_corpus_and_one_seed_move_model` | Four jobs wrote one checkpoint directory | Each job has its own |
| `test_job_starts_with_empty_disk_and_keeps_update_when_preempted` | The status has the voted period from the decision of the previous round on, and the test took that round for the long one. It failed once on busy cores | It takes the round after the decided one |
| All | PyTorch's default generator had a random seed | It is seeded before each test |

A forced collection reproduces the first failure. Load did not: 11,000 jobs on busy cores passed, and so did 1,300 with random delays in the background threads. Another guess, the publisher of a `Lab` that an earlier test has left open, was wrong: no test leaves one. A restart failed once in 7 runs of all tests on busy cores, before its fix. The directory and the seed were never seen to fail.

**Cost.** None.
