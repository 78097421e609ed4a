# Lightning's last checkpoint holds the lab's own weights

Status: fixed

**Found by** a model-run tester.

**Symptom.** It differed from the last certified model by 0.011, without a warning.

**Cause.** The callback closed in `on_train_end`, after `ModelCheckpoint` had saved.

**Fix.** It [loads the final weights](bug-lightning-edit-follows-close.md) after the last batch. No hook lies between `EarlyStopping` and `ModelCheckpoint`, so it also wraps `save_checkpoint`.

**Test.** `test_last_checkpoint_of_lightning_is_certified`.
