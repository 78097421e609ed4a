# Per-rank experts pass the replica check if the head starts at zero

Status: fixed

**Found by** a model-run tester.

**Symptom.** The distance of two ranks' experts grew to 0.71, and the load set it to 0, without an error.

**Cause.** The check ended once any tensor had moved. A zero head gives the experts no gradient in the first step. Ending it per tensor would not help, because weight decay moves them equally.

**Fix.** The check is repeated before each snapshot. It compares each rank's change since its last load, so that drift in a fragment that is not loaded does not add up. The allowance for rounding grows with the square root of the step count, as the difference of stochastically rounded replicas does. The snapshot after SIGTERM is not checked, and neither are differences within that allowance or beyond a tensor's first 64 values.

**Test.** `test_experts_that_move_after_first_step_are_refused`.

**Cost.** One reduction of 192 values per replicated tensor and update. Replicas that differ at a snapshot now raise, as after an edit on only one rank, but [not with local SGD](bug-local-sgd-refused.md).

**A second fix.** Another tester's experts were still overwritten in 3 of 4 runs with 20 steps per round. Ranks with one data distribution move alike, so the ratio of spread to movement fell from 1.3 at the first gradient to the threshold of 0.5. The check now follows each of the first 8 steps that move a tensor, and that script raises in 4 of 4 runs. A lower threshold could have ended healthy jobs on unequal hardware. `test_experts_that_move_alike_over_round_are_refused` covers it. It costs 7 more reductions per job, each of which waits for the GPU.
