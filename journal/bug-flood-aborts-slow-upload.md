# A flood of partial uploads with the training token aborts a slow upload

Status: open

- **Found by:** a model-run test of the [fix for starved requests](bug-token-holder-starves-requests.md), on four real nodes.
- **How it showed:** Beside 500 uploads per second that stalled after 200 KiB, 6 of 20 uploads of 2 MB over loopback got 202, against 0 before that fix, and 20 in a later run on a quieter machine. Beside uploads that stalled
  after one byte, 20 did, against 3. In a test, an upload at 10 Mbit/s is aborted at 100 per second.
- **Cause:** Until an upload has sent more than the flood's requests, nothing distinguishes it from them. Two slots can serve such a flood only by a timeout of milliseconds.
- **Attempts:** A longer timeout refills the queue, in which the trainer starved before. Spooling bodies to disk before they take a slot was not built.
  The flood needs the training token, with which it could also publish an update in the trainer's place.
- **Test:** `TestSlowUploadCompletesDuringAFloodInItsClass`, expected to fail.
