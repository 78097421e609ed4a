# A promoted node keeps its old port

Status: fixed

**Found by** a model-run tester of roster changes.

**Symptom.** After `--demote` and `--promote` with another port, nobody could dial the node, also after a restart, and it had no alert.

**Cause.** The listener was bound once, and a start bound the address of the genesis file before the certified config was loaded.

**Fix.** The node reports its address in the roster in force, at the start and after each change, and the listener moves. That replaces the goroutine
that followed the roster. It has no cost.

**Test.** `TestListenerFollowsTheRosterInForce` and `TestPeerListenerMovesToTheRosterAddress`.
