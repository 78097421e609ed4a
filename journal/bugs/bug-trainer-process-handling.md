# Ranks outlive their launcher, the trainer ignores SIGPIPE, and a crash looks like invalid input

Status: fixed

**Found by** a model-run tester, on real processes.

**Symptom.** After SIGKILL to `torchrun`, a rank published through the next node. A shell loop before `head` never ended in a trainer script. A node without memory exited with 2, for which the Kubernetes Job failed for good.

**Cause.** Ranks have their own sessions. An ignored signal stays ignored across `exec`. The Go runtime exits with 2.

**Fix.** The node is a subreaper, and stops what a failed trainer leaves. It catches SIGPIPE; SIGHUP stays ignored, so that a closed terminal stops neither. A crash raises SIGABRT, which dumps core where that is enabled.
A container's first process cannot signal itself, so the manifest also retries exit code 2.

**Test.** `test_killed_launcher_leaves_no_rank`, `test_trainer_has_the_default_action_of_sigpipe` and `test_crash_has_no_exit_code_of_an_invalid_input`.
