# `Lab()` accepts a model with another `is_causal`

Status: fixed

**Found by** a model-run tester.

**Symptom.** One `config.json` had `"is_causal": false`, and the other lacked the key. The logits differed by 0.22.

**Cause.** Only keys of both sides were compared, and no configuration class has this one.

**Fix.** A missing `is_causal` counts as true. Comparing all keys of one side would refuse the notes that tools add to a configuration, so any further key of this kind needs its own entry.

**Test.** `test_other_configuration_or_tokenizer_is_refused`.
