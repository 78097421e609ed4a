# A node waited for an attested part after its attesters had replaced the root

Status: fixed

**Found by** a model-run tester of the operator's tools, in a round with [two different aggregates](bug-version-2-aggregate-differs.md).

**Symptom.** With 4 stripes, two of four full nodes signed no model. `model recompute`, `model skip`, a restart and `model recompute` did not resume the round.

**Cause.** The restarted nodes read the old attestations from their WALs, computed other results, and attested those. A node kept the first attested root of a stripe, although
a creator's latest attestation counts, and it discarded its own overridden part. So all waited for parts that nobody had. `recompute` resets that state, but the two nodes that had
signed refused it, and so never served the stripe that only they held. After the restart, the other two were bound by their requests to skip until the second `recompute`, and then
signed the other model. Only from then on did the first two accept `recompute`: one more resumed the round, in the 2 of 3 runs that were still stalled.

**Fix.** A root that enough holders attest replaces the earlier one, and an overridden part stays in memory. With at most f faulty nodes no stripe has two such roots.

**Test.** `TestRoundFinishesAfterTheAttestersReplaceTheirRoots` fails without the fix. With real processes and the wrong aggregate kept, all nodes sign and the first `recompute` resumes the round, 3 of 3 runs.

**Cost.** A node whose own result is wrong keeps that part until the round ends. Each attestation is also counted for stripes that are already attested.
