# A pause skips a part of the corpus

Status: fixed

**Found by** a model-run tester.

**Symptom.** After a pause of five periods, 120 steps had 93 distinct items.

**Cause.** `RoundDataset` took its position from the round's number, which advances in a pause.

**Fix.** `GET /v1/network` lists the pauses, and the position counts the other rounds. The one step of a paused round takes the first item of the next share, which a first fix repeated. The count of outer steps would not do: a round that does not move the model keeps its steps, so its items must not repeat.

**Test.** `test_pass_continues_after_pause` and `test_pause_blocks_training`.

**Cost.** After a pause, older clients compute other shares.
