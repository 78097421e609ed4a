# The only process with a key exited as its second

Status: fixed

**Found by** a model-run check of the code, and reproduced by a model-run tester.

**Symptom.** A paused full node resumed and showed the session of a process that had crashed while it registered. The running node exited.

**Cause.** Any greater session that appeared over 1.5 s after the registration counted as a running process.

**Fix.** The node stops signing and asks the full nodes again. If more of them lack the session than lie outside a quorum, it registers a greater one and
abstains for two rounds; it does so once. It exits if as many show the session, or if neither is known 10 s after a quorum has answered. A first attempt
took any quorum with few holders as proof, and a model-run tester made a frozen host displace its replacement with it.

**Test.** `TestSessionOfADeadProcessAtASlowPeerDoesNotStopTheNode`, `TestOldProcessNeverDisplacesARegisteredReplacement`.
