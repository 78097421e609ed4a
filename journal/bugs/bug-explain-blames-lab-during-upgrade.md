# `explain` blames the lab while the network waits for its upgrade

Status: fixed

**Found by** a model-run tester, on real processes.

**Symptom.** After an upgrade without a pause, the node refused updates, and `explain` advised to publish earlier.

**Cause.** It tested the run's state, and not the protocol version. The version alone would not do, because the earlier release has trained under it.

**Fix.** A round of an earlier version without any update counts as paused.

**Test.** The page's state `round before the upgrade vote`.
