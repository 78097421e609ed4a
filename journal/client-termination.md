# SIGTERM in the client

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
  was exempt at first, which would have left such a process deaf to SIGTERM; it now has 25 s. A first value of 5 s left too little of the 10 s for the interpreter's exit on a busy machine.
- **Lightning 2.6 broadcasts inside its own handler.** With two ranks the test hung. The callback removes that part of Lightning's handler, and sets its flag at a batch's end.
  Waits on the control group also let handlers run, which `Work.wait` does not.
- **A handler that raises leaves the ranks anywhere,** so they cannot close together. Rank 0 publishes alone if it holds the whole model.
