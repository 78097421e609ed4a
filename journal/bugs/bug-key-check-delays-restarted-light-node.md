# One unreachable full node costs a restarted light lab its update

Status: fixed

**Found by** a model-run tester, on real processes of 0.5.0.

**Symptom.** A light lab 200 ms away crashes at the closing, and starts again 1 s later. Its update is rejected if the connections to one of seven full nodes hang.

**Cause.** A running light node has links to any three full nodes. So after a quorum had answered, the key check waited another second for the rest, and held back all links and the registration.

**Fix.** With the [key shares](../key-shares.md) an uploaded update counts without its lab, so the time of the key check no longer matters for it.

**The first fix** ended the check at the quorum if the process held the directory lock of its predecessor. A model-run tester showed that this was worse than the bug.
The lock says nothing about a process on a copy. A mistaken start of a lab's previous directory then missed the healthy process whose three uplinks answered 50 ms after the quorum, and made it exit with 3. It was undone.

**Test.** `TestMistakenStartInPlaceFindsALightNodeWhoseUplinksAnswerAfterTheQuorum` guards the full check. The tests of the key shares cover the restart.
