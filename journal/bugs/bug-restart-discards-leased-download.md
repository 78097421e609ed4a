# A restart discarded a leased download

Status: fixed

- **Found by:** a model-run tester.
- **How it showed:** A joiner had 60% of checkpoint 12 in round 26, and its peers still kept it. After a restart it began checkpoint 24. With rounds of 1 s it also did so without a restart.
- **Cause:** A node relied on a lease only after 10 s of download by the same process. A restart reset that time, and eight short rounds took less.
- **Fix:** A node also relies on it once it resumes a checkpoint or has an eighth of one. It still moves on if all its sources refuse, or after a minute without a chunk.
- **Test:** `TestRestartResumesALeasedCheckpoint`, `TestShortRoundsDoNotEndACheckpointDownload`.
- **Cost:** If the lease has ended and a source is silent, the node starts the newer checkpoint up to a minute later.
