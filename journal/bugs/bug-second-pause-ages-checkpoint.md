# A second pause deleted a checkpoint of the first

Status: fixed

- **Found by:** a model-run tester.
- **How it showed:** A short pause covered round 64. After 170 rounds of a later pause no node had checkpoint 64, the only one between 0 and 96.
- **Cause:** `getAge` aged the checkpoint of any pause by the rounds of all pauses.
- **Fix:** A pause ages only its own checkpoints. Over `checkpoint_gigabytes`, all but the longest-lived checkpoint of an ended pause go first: its copies of one model
  had displaced the trained ones when the run resumed.
- **Test:** `TestSecondPauseKeepsTheCheckpointOfTheFirst`, `TestEndedPauseDisplacesAtMostOneCheckpoint`.
- **Cost:** None.
