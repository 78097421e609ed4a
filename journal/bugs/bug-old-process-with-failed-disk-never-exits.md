# A replaced process with a failed disk kept taking its replacement's links

Status: fixed

**Found by** a model-run tester of the core, on real processes.

**Symptom.** A lab replaced a host whose fsyncs blocked. The old process redialled each peer that the replacement had taken, and 2 to 4 of the replacement's updates were `rejected` after a 202.
An old process that returned from a freeze with a disk that refused writes never exited.

**Cause.** Only the event loop reads a greater session, but the transport redials without it. With failing writes, the exit waited for a write of the signer's record.

**Fix.** A node does not dial while its event loop has taken no step for 10 s. One that cannot store its signer's record exits as soon as a full node shows a greater session.

**Cost.** A process whose fsync blocks exits only once that returns. A node with a failed disk also exits on the session of a process that ended during its registration, which it could otherwise supersede.

**Tests.** `TestNodeDoesNotDialWhileItsEventLoopIsBlocked` and `TestReplacedProcessExitsDespiteAFailedDisk` fail without the fix.
