# With many fragments, harm rounds to zero

Status: fixed

**Found by** a model-run reviewer of the design, and a model-run tester on real nodes.

**Symptom.** With 128 fragments, a lab with the worst effect and response was paid in 512 of 512 rounds. Harm and reputation recovered by 128 per cycle, instead of 38 and 8.

**Cause.** A round's part of a change was rounded up, and the harm's then divided by 4 and truncated.

**Fix.** The parts of a cycle's rounds add up to the change exactly. The fast recovery had hidden a second fault: chance anomalies counted in full in every round, so their sum per cycle grew with the fragments. One that rests on no exact comparison now counts for at most 4 rounds of a cycle.

**Test.** `TestStandingsChangeEquallyPerCycleAtAnyFragmentCount` and `TestChanceAnomaliesCostNoCreditWithManyFragments`, with 1 to 256 fragments.

**Cost.** Protocol version 6. With over 4 fragments, flips or noise lose their credit after half a cycle of anomalies, and not after two rounds.
