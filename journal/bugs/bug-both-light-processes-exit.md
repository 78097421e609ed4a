# Both processes with a light lab's key exited

Status: fixed

**Found by** a model-run tester of storage. It is a regression of [the key search](bug-old-host-evicts-light-node.md).

**Symptom.** Two processes with one key started while the full nodes were down for 4 s. In 6 of 35 labs both exited with "another process is running with this key".

**Cause.** A light node dials after 2.25 s even if its search continues, and from then on it signed challenges. Each process exited on the other's proof.

**Fix.** A process signs no challenge while it searches. A search that restarts after a roster change uses a new nonce, because peers cache proofs.
A proof that stops a process was therefore signed during that process's search by one that was not searching, which cannot hold in both directions.
On real processes, exactly one exited in each of 35 labs. In 10 of 10 labs with a running node, the second process exited.

Cost: two processes that search at the same time can both pass the check. The registration then stops one, which may be the one that started first.

**Tests.** `TestTwoSearchingProcessesDoNotStopEachOther` and `TestProofFromAnEarlierSearchDoesNotStopAProcess` fail without the fix.
