# A disk that is lost at the opening of a round stalls the previous one

Status: fixed

**Symptom.** f full nodes abstained in round r after a lost disk. A further one finalized r, and lost its disk before its model signature had left the host.
The others then reported `2 of 4 full nodes have signed the same model` until an [override](../../docs/recovery.md#override).
With four full nodes and the loss timed to the opening, 2 of 7 runs on real processes stalled. The simulator delivered what a killed node had sent, and stalled in none of 43 such runs.

**Cause.** The last signer completed the certificate before any peer had its signature. Its successor and the abstaining nodes could not sign in round r, which left less than a quorum.

**Fix.** [The session that decision r names signs model r](../model-handover.md), in place of its predecessor. A simulated host that fails loses its packets in transit.

**Tests.** `TestDiskThatIsLostAtTheOpeningOfTheNextRoundStallsNoRound` and `TestLastSignerThatLosesItsDiskStallsNoRound`.
