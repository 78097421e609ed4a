# A flood of partial uploads with the training token aborts a slow upload

Status: fixed

- **Found by:** a model-run test of the [fix for starved requests](bug-token-holder-starves-requests.md), on four real nodes.
- **How it showed:** Beside 500 uploads per second that stalled after 200 KiB, 6 of 20 uploads of 2 MB over loopback got 202, against 0 before that fix, and 20 in a later run on a quieter machine. Beside uploads that stalled
  after one byte, 20 did, against 3. In a test, an upload at 10 Mbit/s is aborted at 100 per second.
- **Cause:** Until an upload has sent more than the flood's requests, nothing distinguishes it from them. Two slots can serve such a flood only by a timeout of milliseconds.
- **Fix:** An upload that finds no free slot is stored in a temporary file, and queues only once it is complete. So partial uploads abort no holder. On real nodes, beside 100 and 500 partial
  uploads per second, 10 of 10 uploads at 10 Mbit/s got 202, against 1 of 10. A longer timeout had refilled the queue, in which the trainer starved before.
- **Cost:** Under contention, up to 256 MiB of `TMPDIR`, or two updates in float64. The 64 request slots remain a limit: an upload must send 128 KiB while 64 further requests arrive.
- **Test:** `TestPartialUploadsAbortNoHolderOfAnUploadSlot`, `TestFullSpoolBudgetAbortsTheMostStalledUpload`. `TestSlowUploadCompletesDuringAFloodInItsClass` keeps its workload, and now
  passes it through the request slots and `receiveUpload`, as the handler does.
