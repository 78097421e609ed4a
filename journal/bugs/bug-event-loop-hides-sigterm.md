# An event loop hides SIGTERM until the next training pass

Status: open

**Found by** reading the fix of [the ignored signal](bug-sigterm-ignored-after-event-loop.md).

**Symptom.** Between two steps, a program starts an asyncio loop that handles SIGTERM by `sys.exit`. The signal comes, the handler runs, and the client warns of the
unpublished steps instead of publishing them. A handler of `signal.signal` has the same effect during the first loop that handles any signal. A program that calls `close()` publishes.

**Cause.** A process has one wakeup descriptor and one handler per signal, and the loop replaces both. Only the main thread can take them back, and the client has no code there until the next training pass.

**Options,** neither of them built:

- The watchdog takes the descriptor back through the C API. It could do so just after the main thread has removed it, and signals would then be written to a closed or reused descriptor.
- The client wraps `signal.set_wakeup_fd`, and forwards the bytes. A loop that ends within the forwarding delay of 0.1 s would never run the program's handler.

**Test.** `test_steps_are_published_if_later_event_loop_handles_signal`, which is expected to fail.
