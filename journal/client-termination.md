# SIGTERM in the client

This is the first design. Its way to observe the signal remains; [a thread of each rank](client-termination-thread.md) now publishes.

## Problem

A pre-empted job lost its round, and one that waited for a round did not stop. The program may have its own handler, installed before or after the `Lab`.

## Options

| Option | Result |
|---|---|
| Install a handler that calls the previous one | `signal.getsignal` no longer returns the program's, and a later handler silently removes ours. Not built |
| Publish inside the handler | It may run in the middle of a step or of a collective operation. Not built |
| Read the wakeup descriptor at each step, and install a handler only in place of the default action | Chosen. It sees the signal whatever handler runs |

The ranks agree on the signal with the message that already carries their errors, so one signalled rank suffices.

## What the first version missed

- **A forked worker inherits the descriptor and the handler.** `Pool.terminate` would not stop it, and its signal would stop the parent. Both are reset after a fork.
- **A loop may take no step for minutes.** The handler that stands in for the default action repeats the signal after 3 s, and then raises. A sharded model
  was exempt at first, which would have left such a process deaf to SIGTERM; then it had 25 s, and now each rank takes its snapshot alone. A first value of 5 s left too little of the 10 s for the interpreter's exit on a busy machine.
- **Lightning 2.6 broadcasts inside its own handler.** With two ranks the test hung. The callback removes that part of Lightning's handler, and sets its flag at a batch's end.
  Waits on the control group also let handlers run, which `Work.wait` does not.
- **A handler that raises leaves the ranks anywhere,** so they cannot close together. Rank 0 publishes alone if it holds the whole model.

## What an independent test found

An exception was injected at each of 844 lines of a step, as a handler with `sys.exit` raises it. `test_interrupts.py` does so at each function.

- **Inside the checksum after a step,** the step looked like an overwrite, and the round was lost with a `ModelMismatchError`. A step now lasts until that checksum is stored.
- **A signal to the process group kills a DataLoader's workers,** and PyTorch raises that in the main thread some milliseconds later, which is inside the termination. It now starts again.
- **Lightning always has a handler,** so a 20 s `evaluate` delayed the exit by 20 s. The interrupt after 3 s is appended to that handler, unless the program has one.
- **A main thread in native code runs no Python handler,** so the handler that stood in for the default action made a hung collective operation deaf to SIGTERM. A watchdog thread
  now reads the descriptor, publishes, and calls `os._exit`. It first stops the main thread in a SIGURG handler, in case that returns meanwhile. Repeating SIGTERM would run the program's handler twice.
- **Raising in a program that has its own handler** could destroy the checkpoint that it is writing. So that is done only inside `evaluate`, and a main thread that answers SIGURG is otherwise left alone.
- **The interpreter's last collections took 4.1 s** on a loaded host once PyTorch was imported, and 0.7 s after `gc.freeze`. The client's own exit uses it; a program's exit keeps its finalizers.
- **Inside a load** the exception cost the overlapped steps, because a rebase in place cannot be repeated. It is now [resumed by blocks](client-fragments.md).
