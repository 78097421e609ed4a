# With f full nodes down, every model waits for the slowest full node

Status: fixed

**Found by** a model-run tester, on real nodes with emulated links.

**Symptom.** Three of four full nodes have 100 Mbit/s and one has 1.2. With a fast one down, the other two hold the decision within a second, and the model after 76 to 84 s.

**Cause.** The model certificate needs a quorum, and a node signed only when it had the whole aggregate.

**Fix.** A node that is still receiving the aggregate 3 s after f+1 nodes have signed one statement signs it too. It first compares the decision digest and the aggregate root with its own decision and the
attested roots, so it takes only the outer step on trust. It signs nothing if a second statement has f+1 signatures, or if it has requested a skip.

**First attempt:** a plain timeout. `TestEveryNodeNamesAnAttestedStripeThatNoPeerSupplies` then certified a model whose aggregate no node served. Now only the arrival of a chunk triggers the signature.

**Cost.** Such a certificate proves one honest node that has computed the model and stores its aggregate, instead of f+1. That is what an attested result and an accepted piece rest on, and within the fault bound it
suffices. Beyond it, f malicious nodes and one with a miscomputed step can get a wrong model certified while a needed node has a slow downlink. No fix avoids that, because f+1 signers may be all that are fast.
A round that agrees on a change has [no echo](bug-echo-and-removal-lose-model.md), and still waits. The promise also needs f+1 running full nodes that download the aggregate in time.

**Tests.** `TestModelIsTimelyWithoutAFastFullNode`, `TestSlowNodeSignsTheStatementOfMoreThanFOthers` and `TestSlowNodeSignsNoDoubtfulStatement`.
