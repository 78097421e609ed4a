# A successor does not find the nodes that have moved, or hides their next move

Status: fixed

**Found by** a model-run tester, on real processes.

**Symptom.** Three survivors that had moved were a quorum of their successor, but never met. If all four had moved, they met, and a later `advertised_address` had no effect.

**Cause.** The new genesis file has the roster's addresses. The known ones were written to `[peer_addresses]`, which outranks signed records, and so only if every full node had moved.

**Fix.** They are stored as hints, which half of the dials try until the lab signs a record. The genesis file cannot have them, because the survivors must derive the same one. A first connection can take a few more dials.

**Test.** `successor_of_moved_nodes.txtar` and `TestSavedHintLastsUntilTheLabSignsARecord`.
