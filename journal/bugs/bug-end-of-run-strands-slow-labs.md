# Full nodes that exit with their trainers strand slower labs

Status: fixed

**Found by** a model-run tester, on real processes.

**Symptom.** All full nodes ran as `node -- TRAINER`, and a vote ended the run. They exited after 2 s. A light lab that needed 8 s for the last aggregate never got it, and its job never ended.

**Cause.** The trainer's exit stopped a full node at once.

**Fix.** After the end of the run, a full node serves until no peer has requested a blob for 10 s, and for at most an hour. A signal still stops it at once. A lab that is offline then needs a full node to be started again.

**Cost.** Such a job ends at least 10 s later.

**Test.** `TestFullNodesServeTheLastModelToASlowLab`.
