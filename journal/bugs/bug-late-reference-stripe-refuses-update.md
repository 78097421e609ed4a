# An honest uneven update is refused if a reference stripe is 3 s late

Status: fixed

**Found by** a model-run fixer of [the substitute's audit](bug-substitute-refuses-uneven-update.md), by reading. A model-run tester reproduced it in one node's audit.

**Symptom.** The same stripe of all seven updates is ten times as large as the others. A substitute holder has that stripe of one lab, and receives the others' pieces after the timeout.
It refuses that update as `norm_too_large`. With four full nodes of which one is down, [one refusal rejects an update](bug-false-refusal-at-four-full-nodes.md).

**Cause.** After 3 s without a new chunk or piece, the node counts each lab whose piece it lacks with its deviations in other stripes. A refusal is final.
The timeout exists because a lab can withhold its pieces.

**Fix.** A refusal that a pending piece could still explain is provisional. The node withholds its endorsement, goes on fetching, and endorses if the pieces explain the deviation.
It signs the refusal one `Feedback` before the end of the grace period, so that `explain` shows the value and the bound. A lab that withholds pieces thus obtains no endorsement.

On real processes, one of 4 full nodes crashed during the last upload, and all other nodes' uplinks fell to 0.3 Mbit/s for 22 s. Before the fix, 1 of 6 rounds lost that update.
After it none of 8 did, with 12 provisional refusals.

**Cost.** If such pieces never arrive, an uneven update holds the round for the whole grace period instead of 3 s. While over twice the attackers' weight is audited, that takes an honest lab whose piece is pending or deviates too.

**Tests.** `TestSubstituteHolderEndorsesASharedDeviationAfterALateReferenceStripe`, `TestWithheldReferenceStripeYieldsNoEndorsement` and `TestDeferredRefusalIsSignedAtTheEndOfTheGracePeriodUnlessWithdrawn`.
The fix changed the fixture of the first: an endorsement withdraws a provisional refusal there, as it does in consensus. `TestSubstituteHolderJudgesTheOnlyPieceOfAStripe` requires a refusal at the timeout, when the node cannot tell the two cases apart.
