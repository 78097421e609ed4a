# The exit after SIGTERM prints a leak report

Status: fixed

**Found by** a model-run tester who followed the manual.

**Symptom.** About 30 lines of "nanobind: leaked ..." followed the client's last message.

**Cause.** The client called `gc.freeze` at the exit, to skip the interpreter's last collections. Native libraries then found their objects alive.

**Fix.** It no longer does.

**Test.** `test_exit_prints_no_leak_report`.

**Cost.** The exit takes as long as any other of a PyTorch program: 2 to 3 s on a busy host, and over 10 s in some of four two-rank jobs that shared three cores. The update is published before that.
