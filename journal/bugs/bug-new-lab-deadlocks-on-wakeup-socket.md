# A new Lab could block forever on the wakeup socket

Status: fixed

- **Found by:** a full run of the tests under load, in which `test_last_round_is_loaded_and_recorded` did not end. It left no stack.
- **How it showed:** Five healthy nodes, five Labs in one process, no update and no timeout. Eight processes that opened five Labs in a loop, on six cores,
  gave three such deadlocks in about 1,500 iterations. A single thread that only added and removed an owner of the watcher blocked after 526.
- **Wrong guesses:** a finalizer that runs under a lock, an inversion of the GIL and a mutex of PyTorch, concurrent imports.
- **Cause:** `add_owner` stored the socket pair before it made the sockets non-blocking. A poll in between blocked in `recv` while it held the lock of all polls, and so
  every Lab of the process blocked. That poll came from another Lab's thread, or from the watchdog of a Lab that was closed less than 0.1 s earlier.
- **Three more races in that code,** found by reading and shown by tests:
  - The sockets could be closed during another thread's poll, which could then read from a reused descriptor.
  - A handler's exception as `recv` returned discarded the byte of SIGTERM, so the last steps were not published.
  - A thread that closed the last Lab could drop the owner that the main thread was adding, so SIGTERM ended that job without a publish.
- **Fix:** The lock is gone. The sockets and the time of the signal are one object, which is stored once it is complete and closed with its last reference. A poll records
  SIGTERM with `MSG_PEEK` before it consumes the byte. A wider lock was not built: the watchdog can stop the main thread inside a handler while that thread holds it.
- **Test:** the four of `test_watcher.py`, which all failed before the fix. The loop of five Labs then ran 2,650 iterations without a deadlock.
  Every run of pytest now ends with the stacks of all threads once a test exceeds `--hang-timeout`.
