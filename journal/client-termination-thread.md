# Why a thread of each rank publishes after SIGTERM

## Problem

In the [first design](client-termination.md) the training thread published, at a step or after an exception, and a watchdog took
over by a timer of its own. Testers found five ordinary cases that published nothing or ignored the signal, one that lost the
program's checkpoint, and updates whose shards differed by a step. Most had one of two causes: each rank decided alone, and publishing
wrote to the model, so it needed the main thread to cooperate or to stop for good.

## Options

Only the last was built.

| Option | Result |
|---|---|
| Repair each case: reset FSDP2 before the check, align the timers, add hooks to `Trainer` | It leaves every place without a hook, and a program with a handler must still be stopped or awaited |
| Copy the weights after every step, and publish the last copy | Always consistent, but one transfer from the GPU per step |
| Copy without a lock, and compare checksums | It detects a step in progress. It cannot help if one rank has stepped and another has raised before its step |
| A lock that the ranks acquire at a barrier, and a thread that only reads | Chosen |

## Design

- **One decision.** The threads exchange their flags ten times a second on a Gloo channel of their own.
- **One step.** `weightlock.py` has the protocol. Without the barrier, rank 0 could step while rank 1 has already left by an exception.
- **No exception inside the lock.** A signal mask does not help, because any thread may take the signal for Python. So proxies replace
  the handlers of SIGTERM and SIGCHLD while the lock is held. The code that restarted an interrupted termination is deleted.
- **No write.** If the next round has opened, its load is only planned, and the snapshot applies it to each piece as it reads. During
  `evaluate` the snapshot reads the saved copies. A load under a running backward pass would make autograd raise.
- **A step that does not end** is published as it is after 5 s. A step that raises releases nothing, so some timeout is needed, and an
  update that has a part of one more step is better than none. Lightning runs its whole batch in the closure, so the lock is released there.

## Wrong guesses

- Taking the wakeup descriptor back at each step seemed enough. 2 of the first 40 random runs lost the signal in a backward pass that
  followed an event loop, so a training pass takes it back too.
- `Work.wait` runs no handler, so the client waited for a callback. That [can abort the exit](bugs/bug-gloo-callback-aborts-exit.md).
- A shorter wait seemed to be the fix for a job that did not exit. The cause was [Gloo's destructor](bugs/bug-abandoned-message-blocks-exit.md).

## Random runs

`python/tests/preemption.py` ran on three cores of a busy host, with a model of 816 parameters and at most two ranks.

| Runs | Result |
|---|---|
| 40, first version | 2 missed the signal after an event loop |
| 95 | 1 did not exit |
| 44, four at a time | All published, but 8 had not exited 10 s later, and others took up to 9.8 s. The next row suggests that the time went to the interpreter's last collections |
| 300 (seeds 1000 to 1299, which include those 44), three at a time, with `gc.freeze` before the fork | None failed. The slowest publication took 1.2 s, and the slowest exit 4.1 s |

## Costs

- One more message per step, and two with a closure. In six alternating runs with two ranks on a busy host, the median step of a tiny model took
  5.6 to 8.3 ms instead of 5.4 to 6.9 ms.
- With a handler, the step that is running at the signal is dropped and reported, unless the optimizer has begun it.
- An evaluation with master weights writes a second copy of the fragments that it swaps.
