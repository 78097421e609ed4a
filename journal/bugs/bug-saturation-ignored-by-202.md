# The margin of a 202 ignored saturated CPUs, and the lag expired during saturation

Status: fixed

- **Found by:** a model-run reviewer, by reading.
- **How it showed:** In a test, a node whose timers ran 100 ms late confirmed an update 5 s before the deadline, although it allowed its peers 9 s more for a verdict. Its round's
  lag was 0. No wrong 202 was observed: 19 simulated full nodes at 0.12 to 0.17% of the CPU speed gave none, with or without the fix.
- **Cause:** The margin was constant. Gossip observes a lag only when it receives messages, and the average expired to 0 after 2 s without one, also while the node or its neighbours had no CPU time.
- **Fix:** An expired average is replaced by the lag of catch-up's periodic timer. The margin grows by `SaturationDelay`, and the wait for deadline events by twice that.
- **Cost:** A saturated node answers more updates by the table, and so can hold a response for 45 s and answer 503.
- **Limit:** A node sees only its own lag. Saturation that [begins with the publishes](bug-headers-late-on-saturated-hosts.md), or only at other nodes, is not covered.
- **Test:** `TestSaturatedNodeConfirmsAnUpdateOnlyWithALargerMargin`, `TestLagOfARoundWithoutGossipFollowsTheMaintenanceTimer`. `TestConfirmedUpdatesAreTimelyOnSaturatedCPUs` passes without the fix too.
