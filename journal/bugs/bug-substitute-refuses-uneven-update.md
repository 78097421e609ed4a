# With a failed holder, honest uneven updates were refused

Status: fixed

**Found by** a model-run tester of the core.

**Symptom.** All labs' updates had one large value. With one of four full nodes killed or paused, some were rejected as `norm_too_large` after their 202,
while the equally uneven others were accepted. `uneven_stripe` and `partial_replay` had the same defect.

**Cause.** A substitute holder or a relay has a stripe of a few labs only. After 3 s it counted the other labs with their deviations in other stripes, and refused.
Such a stripe also shifts the medians of those few updates, so that their other pieces deviate. The node then refused at once.

**Fix.** A refusal before the timeout needs a deviation among the stripes that the node has of enough labs, with all labs restricted to those.
Otherwise `FindReferenceStripes` names the missing stripes, and the node fetches them of every update. Each new chunk restarts the 3 s, and the cut ends the download.

**Cost.** Such a node downloads a further stripe of all updates, also for a poisoned one. An update that shifts its medians can cost every stripe that the node has of it.
That is not measured on saturated links. A [late reference stripe](bug-late-reference-stripe-refuses-update.md) is a separate bug.

| On real processes, 4 full nodes | Before | After |
|---|---|---|
| A holder crashes during the last upload: that update is lost | 2 of 4 | 0 of 4 |
| The same, and only that update has the large value: rejected | 4 of 4, after 8.9 to 13.5 s | 4 of 4, after 8.9 to 10.5 s |
| A full node is killed for the whole round: updates lost | 4 of 56 | 0 of 112; paused, 0 of 56 |
| Only 2 of 8 labs have the large value: rejected | Not run | 16 of 16 with a killed node, and 16 of 16 without |

`scenarios/audit/poisoners.toml`, with 40 full nodes and `stripe_poison`, rejects every forged update and accepts every honest one.

**Test.** `TestSubstituteHolderEndorsesADeviationThatOtherLabsShare`, `TestExtraStripesThatShiftTheMedianCauseNoRefusal`, `TestSubstituteHolderRefusesADeviationOfAtMostAThirdOfTheWeight`,
`TestAuditWaitsForReferenceStripesOnlyWhileChunksArrive`, `TestReferenceStripesOfResolvedUpdatesAreFetchedAndAudited`.
