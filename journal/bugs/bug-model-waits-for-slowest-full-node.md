# With f full nodes down, every model waits for the slowest full node

Status: open

**Found by** a model-run tester, on real nodes with emulated links.

**Symptom.** Three of four full nodes have 100 Mbit/s and one has 1.2. With a fast one down, the other two hold the decision within a second, and the model after 76 to 84 s.

**Cause.** The model certificate needs a quorum, and a node signs only when it has the whole aggregate. No fix has been tried.

**Tests.** `TestModelIsTimelyWithoutAFastFullNode` is expected to fail. `TestModelIsTimelyWithoutTheSlowestFullNode` is its control.
