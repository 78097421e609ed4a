# The ledger counts the tokens of dropped steps

Status: fixed

**Found by** a model-run tester.

**Symptom.** An update of 20 steps reported 39 tokens.

**Cause.** Only a publish reset the counters.

**Fix.** A load that replaces all weights resets them too. The tokens of a lost update follow its steps into the next one.

**Test.** `test_steps_are_published_once_or_reported` and `test_tokens_of_dropped_steps_are_not_reported`.
