# A second process that starts without a network, or with an outdated roster, evicts the running one

Status: open

**Found by** a model-run fixer of [the key check](bug-old-host-evicts-light-node.md), by reading. A model-run tester reproduced it in the simulator. It was not run on real processes.

**Symptom.** A second process starts from a copy of a running node's disk. The running process exits with "another process is running with this key", instead of the second.

| The second process | The running one exits | The second one exits |
|---|---|---|
| Is a full node without a network for | 1, 3 or 10 s | 0 s |
| Is a light node without a network for | 0.1 to 2.5 s | 0 s, or 3 to 10 s |
| Has the roster from before all 4 full nodes were demoted | A demoted node | A promoted node, a light node |
| Has the roster from before all 4 were removed | A promoted node | A light node |
| Has the roster from before one promotion, with or without one demotion | None of 6 cases | All |

**Cause,** from reading. A failed call to one of the first three peers counts as a reply, and a full node does not repeat its check. A process dials after at most 2.25 s,
also if it has not reached the right full nodes, and its links replace those that the check needs. Safety does not depend on the check.

**Attempts.** None.

**Tests.** `TestSecondProcessExitsAfterAStartWithoutANetwork` and `TestSecondProcessExitsAfterAStartWithAnOutdatedRoster` are expected to fail. Their controls pass.
