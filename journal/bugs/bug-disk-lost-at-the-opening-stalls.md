# A disk that is lost at the opening of a round stalls the previous one

Status: open

**Symptom.** f full nodes abstain in round r after a lost disk. A further one finalizes r, and loses its disk before its model signature has left the host.
The others then report `2 of 4 full nodes have signed the same model` until an [override](../../docs/recovery.md#override), which on one node resumed the test's network.
With four full nodes and the loss timed to the opening, 2 of 7 runs on real processes stalled. The simulator delivers what a killed node has sent, and stalled in none of 43 such runs.

**Why it is a bug.** Each of the two rounds has only f lost disks as those nodes report them, and the abstaining ones are running and named by decision r. Promise 4 therefore applies.
An operator who [waits](../../docs/recovery.md#retention) until no node has a `not_signing_reason` avoids it, but a preempted host does not wait.

**Cause.** The last signer completes the certificate before any peer has its signature. Its successor and the abstaining nodes may not sign in round r, which leaves less than a quorum.

**Possible fix.** The session that decision r names could sign model r. It would have to continue its predecessor's streams of notes ([the design](../certified-handover.md)).

**Test.** `TestDiskThatIsLostAtTheOpeningOfTheNextRoundStallsNoRound` is expected to fail.
