# An event loop hides SIGTERM until the next training pass

Status: fixed

**Found by** reading the fix of [the ignored signal](bug-sigterm-ignored-after-event-loop.md).

**Symptom.** Between two steps, a program starts an asyncio loop that handles SIGTERM by `sys.exit`. The signal comes, the handler runs, and the client warns of the
unpublished steps instead of publishing them. A handler of `signal.signal` has the same effect during the first loop that handles any signal. A program that calls `close()` publishes.

**Cause.** A process has one wakeup descriptor and one handler per signal, and the loop replaces both. Only the main thread can take them back, and the client has no code there until the next training pass.

**Options** that were not built:

- The watchdog takes the descriptor back through the C API. It could do so just after the main thread has removed it, and signals would then be written to a closed or reused descriptor.
- The client wraps `signal.set_wakeup_fd`, and forwards the bytes. A loop that ends within the forwarding delay of 0.1 s would never run the program's handler.

**Fix.** The client cannot see the signal, but it can see that it has lost the descriptor. If the program then leaves the `with` block by `SystemExit` or a cancellation, or exits without an exception, that counts as SIGTERM. The program keeps its exit code.

**Cost.** A program that exits for another reason, after such a loop and before the next training pass, publishes its steps where it would have dropped them. The publication starts at the exit, and not at the signal.

**Tests.** `test_steps_are_published_if_later_event_loop_hides_signal` and `test_other_exit_publishes_nothing`.
