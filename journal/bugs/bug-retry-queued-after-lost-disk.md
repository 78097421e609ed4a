# A node without its disk answered a retry with 202 and delivered nothing

Status: fixed

- **Found by:** `python/promises`, with the fault `erase_minority_disks`.
- **How it showed:** A node lost its disk after it had signed a header, and before it had answered. The trainer's retry got `queued` 5 s before the deadline, and the update was rejected as unavailable.
- **Cause:** The new process had the header from its peers, so the retry matched. It abstained in that round, and so never opened the round's payloads.
- **Fix:** Such a retry gets 503 unless the disk has the receipt of that header, or the payloads are open. The update is still lost, as is every update of a round in which a disk is lost.
- **Test:** `TestRetryAfterALostDiskIsNotQueued`.
