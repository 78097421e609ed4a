# After a temporary read error a node did not serve an intact checkpoint

Status: fixed

**Found by** a model-run tester of the core, on real processes.

**Symptom.** Reads of the only pin of a round failed for 3 s while a peer first requested it. `model rollback` on that peer then failed until the holder restarted.

**Cause.** A node caches the Merkle trees of each file that it serves. It also kept the empty result of a failed read.

**Fix.** That result expires after 5 s. Cost: peers can make a node read a truncated or unreadable file once in that time, until it is repaired.

**Test.** `TestPinIsServedAfterAReadOutage` fails without the fix.
