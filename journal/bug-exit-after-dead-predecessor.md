# The only process with a key exited as its second

Status: fixed

**Found by** a model-run check of the code, and reproduced by a model-run tester.

**Symptom.** A paused full node resumed and showed the session of a process that had crashed while it registered. The running node exited.

**Cause.** Any greater session that appeared over 1.5 s after the registration counted as a running process.

**Fix.** The node stops signing and asks a quorum again. It exits once more full nodes show such a session than lie outside a quorum. Otherwise it registers a
greater one and abstains for two rounds; it does so once, so that one of two running processes still exits.

**Test.** `TestSessionOfADeadProcessAtASlowPeerDoesNotStopTheNode`; `TestEarlierProcessStops` is unchanged.
