# An outage, a pause and a rollback filled a disk of the printed size

Status: fixed

- **Found by:** a model-run tester.
- **How it showed:** A light node was down from round 23 to 37. The network paused after round 47 and rolled back in round 50. The node held checkpoints 0, 16, 36, 40 and 48, and had no space for 50.
- **Cause:** A window began at the last checkpoint that was old enough, also if an outage separated that from every recent model. A pause kept it for good. The property test allowed a
  checkpoint for each further download, and so tested less than the documents promised.
- **Fix:** Such a checkpoint leaves the window once a later one is loaded, and the property test gives downloads no allowance. The estimate also counts a second rollback, because one
  before a pause is kept beside one in it.
- **Test:** `TestPauseAfterAnOutageKeepsNoCheckpointFromBeforeIt`, `TestRetentionMatchesTheNaiveModel`.
- **Cost:** One more checkpoint in the printed size: 6 for a light node and 13 for a full node, and one more with fragments.
