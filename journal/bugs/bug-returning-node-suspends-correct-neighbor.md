# A node that caught up with a busy round suspended a correct neighbour

Status: fixed

- **Found by:** a simulation of 300 full nodes that emit 3 events per second, of which 90 were cut off for a minute.
- **How it showed:** 2 s after the partition had ended, a node suspended a correct neighbour as a flooder.
- **Cause:** A neighbour may send each item twice, but only admitted items counted. The node held thousands of unadmitted events, and its repairs requested second copies of them.
- **Fix:** A neighbour's debt is reported only beyond the size of all unadmitted events, up to 32 MiB. Before, only its own events counted. After a fork, which already turns such suspensions off, pending events do not count.
- **Test:** `TestSecondCopiesOfUnadmittedEventsAreNoFlood`.
