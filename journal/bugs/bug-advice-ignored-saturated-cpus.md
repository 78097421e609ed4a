# Labs that followed the advice lost their updates on saturated CPUs

Status: fixed

- **Found by:** a model-run test of [late headers](bug-headers-late-on-saturated-hosts.md).
- **How it showed:** 168 real full nodes ran on 4 cores, with a period of 60 s. Half of the labs published by `seconds_to_publish`, and the others just before the deadline.
  In round 2, 36 of the 84 advised labs lost their updates: 32 were refused as late before they were signed, and 4 were signed and `missing`.
- **Cause:** The advice left a constant 2 s to encode, seal and store an update, and 0.8 s for its header to spread. Under saturation both take seconds longer.
- **Fix:** The advice is earlier by twice the `SaturationDelay` of the peak lag, which falls by a quarter per round. The same scenario then lost none of the 84. Each figure is one run.
- **Cost:** After a lag above 30 ms a lab is told to publish up to 18 s earlier, for up to four rounds.
- **Limit:** The peak is the node's own, and is not stored. It does not cover the first saturated round of a process, or a lab whose own host is idle.
- **Replaced:** The lead now [doubles after a lost update](bug-headers-late-on-saturated-hosts.md), whatever the cause.
- **Test:** `TestAdvisedUpdatesAreAcceptedOnSaturatedCPUs`.
