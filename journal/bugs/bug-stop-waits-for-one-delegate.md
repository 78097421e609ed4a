# A stopping node left its key with only the fastest delegate

Status: fixed

**Found by** a model-run review of `reveal_delegates`, before its release.

**Symptom.** A node with two delegates stopped after its upload. One delegate then failed, and the update was rejected, although the other one ran.

**Cause.** The node exited at the first reply, which ended the calls that were still dialing.

**Fix.** It waits for all delegates, or for 3 s and one of them.

**Test.** `TestStoppedNodeHandsItsKeyToEveryReachableDelegate`.

[Key shares](../key-shares.md) have since replaced the delegates, and this test.
