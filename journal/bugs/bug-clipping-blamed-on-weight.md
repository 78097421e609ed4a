# Clipping that the learning rate caused was blamed on the lab's weight

Status: fixed

- **Found by:** a model-run trial of 0.4.0.
- **How it showed:** A lab with ten times the others' learning rate was told to run `roster weights`, which proposed nothing.
- **Cause:** The client and the node each had one text for all clipping.
- **Fix:** The node compares the lab's steps per weight with the median lab's, and the client logs the node's text.
- **Test:** `TestClippingIsAttributedToStepsOrToTheLearningRate` in `internal/api`, and `test_clipped_lab_is_told_the_cause` in `python/tests/test_lifecycle.py`.
