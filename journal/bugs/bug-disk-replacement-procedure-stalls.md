# The documented replacement of disks stalled the network

Status: fixed

**Found by** a model-run tester of the operator's tools.

**How it showed.** Of four full nodes, the second disk was replaced as soon as the first node's `model list` was complete, after 1 s. The round never ended.

**Cause.** The procedure omitted the abstention, which lasts two rounds. Two abstaining nodes exceed f, and the protocol then waits, as it must.

**Fix.** The procedure also requires an empty `not_signing_reason`. No code changed.

**Test.** None in the repository. The tester's run of the corrected procedure on real processes passed.
