# A power loss could undo a registration

Status: fixed

**Found by** a model-run check of the code.

**Symptom.** If the full nodes lost power within 250 ms of a registration, an older directory of that key looked current, and could sign a second header.

**Cause.** A full node answered first, and stored the session in the background.

**Fix.** It holds the reply until the session is durable. A start takes one write longer, or up to 250 ms per wave of calls when many nodes start together. The
simulator does not model that delay. [Guarantees](../../docs/guarantees.md#when-an-honest-lab-can-sign-twice) says for each remaining case why a node cannot tell
it from one in which it must sign.

The slower registration let two clones that started together supersede each other for over a minute, in about half of the runs of seed 132 of
`TestRandomRecoveries`. A process now waits a random time of up to 4 s before its third and each later session.

**Test.** `TestRegistrationSurvivesAPowerLossOfAllFullNodes`, `TestProcessThatIsSupersededRepeatedlyBacksOff`.
