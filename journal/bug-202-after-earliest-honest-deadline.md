# A 202 can follow the earliest honest deadline

Status: open

- **Found by:** a model-run reviewer, by reading.
- **How it showed:** In a test of the round clock, a node confirms an update 1 s after the deadline of an honest neighbour, at which f faulty nodes
  can close the round. No run of real processes has shown it.
- **Cause:** A deadline falls only to the (f+1)-th earliest sample. If the model is certified over half a period after the closing, a deadline counts
  from the arrival of that certificate, which faulty announcers can delay at some nodes.
- **Attempts:** None was built. Holding the answer after any earlier sample lets one faulty node hold every answer, and misses an early node that is
  no neighbour. Holding every answer from one period after the closing is exact, but turns most answers of a slow network into 503.
- **Test:** `TestNoUpdateIsConfirmedAfterTheEarliestHonestDeadline`, expected to fail.
