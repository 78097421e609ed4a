# The trainer trained for a closed round without a time limit

Status: fixed

**Found by** a model-run tester of the core, on real processes.

**How it showed.** `jinhollow train` had more steps than fit into a round. Its node returned while a round was `deciding`. The trainer logged nothing, and its updates of all three observed later rounds were `missing`.

**Cause.** The trainer took a `seconds_to_deadline` of 0 for no limit, and then did not poll the advice. It also did not check which round the advice was for.

**Fix.** The trainer always polls. It ends its steps when the node reports a later round, or is current with no time to the deadline. The tester's case then misses none of those rounds.

**Cost.** None was measured. A closed round still takes one step and one refused request.

**Test.** `TestTrainerEndsItsStepsWhenItsRoundIsClosed`.
