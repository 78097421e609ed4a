# Per-rank experts pass the replica check if the head starts at zero

Status: open

**Found by** a model-run tester.

**Symptom.** The distance of two ranks' experts grew to 0.71, and the load set it to 0, without an error.

**Cause.** The check ended once any tensor had moved. A zero head gives the experts no gradient in the first step. Ending it per tensor would not help, because weight decay moves them equally.

**Fix.** The check is repeated before each snapshot. It compares each rank's change since its last load, so that drift in a fragment that is not loaded does not add up. The allowance for rounding grows with the square root of the step count, as the difference of stochastically rounded replicas does. The snapshot after SIGTERM is not checked, and neither are differences within that allowance or beyond a tensor's first 64 values.

**Test.** `test_experts_that_move_after_first_step_are_refused`.

**Cost.** One reduction of 192 values per replicated tensor and update. Replicas that differ at a snapshot now raise, as after local SGD that starts late, or after an edit on only one rank.

**What remains.** A second tester's experts were still overwritten in 3 of 4 runs with 20 steps per round: the ratio of spread to movement falls to the threshold of 0.5 within a round. There is no test of that yet.
