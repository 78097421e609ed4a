# A skip is refused after the signers of a model lose their disks

Status: specified; the refusal is forced, but the state that leads to it could be avoided

**Found by** a model-run tester of the operator's tools.

**Symptom.** Two of four full nodes signed a round's model and lost their disks before the others had one of its four stripes. The round stayed stalled after
`--force-signing`, and the forced node refused `model skip`. Only the nodes with lost disks named the stripe in `stall_reason`. The same crash without the disk loss resumed unaided.

**Cause.** Every copy of the stripe's result and of some of its pieces is lost, so the round needs a skip. Peers still hold the two signatures, which one faulty node could
complete to a certificate. A skip therefore needs three requesters that have not signed, and only two exist. The intact nodes did not name the stripe because it is attested, so they demand no pieces.

**Partial fix.** `stall_reason` also names an attested stripe once no chunk has arrived for 10 s.

**Why the refusal stays.** No rule can allow this skip and exclude a second model. Suppose that one of the two other nodes is faulty, has added its signature to the two, keeps that
certificate to itself and requests the skip. The other three receive exactly the same messages as here, even if all four request it, so they would certify a second model, against promise 3.
A signer cannot revoke its signature, because a certificate verifies offline.

**Workaround.** Nodes keep those signatures only in memory: after all four
were stopped together and started, `model skip` resumed the round within 5 s (one run on real processes).
That makes the skip no safer: it erases the evidence for the refusal, so the execution above ends with two certified models. No skip can exclude that after f+1 lost disks, because their signatures may have reached only a faulty node.
A power loss on all nodes erases the same evidence. A [successor run](../../docs/recovery.md#found-a-successor-run) avoids the second model, but restarts the ledger.

**What remains fixable** (derived, not built). The argument forbids the skip in this state. It does not force the state, which needs model signatures while only their signers store the aggregate.
If a node signed only once a quorum had announced a durable aggregate, f nodes would still have it after f+1 losses. The round could then get its ordinary model, unless all of those are faulty.
That costs every round a dissemination and the wait for a quorum's fsyncs. The forced nodes would still need the override.

**Test.** The [guarantees](../../docs/guarantees.md#what-is-not-promised) state the limit, and `TestSkipSucceedsUnlessOverFSignersLoseTheirDisks` checks both sides of it. `TestEveryNodeNamesAnAttestedStripeThatNoPeerSupplies` covers the status.
