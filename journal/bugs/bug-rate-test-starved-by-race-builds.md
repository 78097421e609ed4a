# Three transport tests failed on saturated CPUs

Status: fixed

- **Found by:** a model-run test of the whole suite on a loaded machine.
- **How it showed:** Under the race detector, `TestBulkConnectionFillsALossyPathWithoutBBR` measured 7.5 Mbit/s, below its limit of 10.
  Beside twenty busy loops on one core it failed in 2 of 2 runs, as did the tests of the control round trip and of an idle connection.
- **Cause:** The tests were wrong. Both hosts and the emulated path shared one thread in real time, so rate and delay followed that thread's CPU time. The kernel's TCP has no virtual clock.
- **Partial fix:** `scripts/test.sh` runs the real-time packages apart from the others in both passes. Other processes could still saturate the machine.
- **Fix:** The three tests run the real `tcp.Group` in virtual time, on a packet-level model of CUBIC with the same paths. One subflow carries 0.9 to 3.1 Mbit/s there, and 1.5 on the kernel.
  The limits are stricter: 25 Mbit/s instead of 10, a mean round trip of 220 ms instead of 250, and three round trips instead of four.
  They fail with one subflow, without the tolerance for loss, without the target delay, and with a small initial window.
- **Cost:** Only `BenchmarkPath` measures rate and delay on kernel TCP. Tests without timing check the socket's state, that a group polls it, and that a bulk connection spreads its data over a group.
- **Tests:** `TestGroupFillsALossyPathWithoutBBR`, `TestTwoGroupsKeepALongQueueShort`, `TestIdleGroupDeliversTwoChunksInAFewRoundTrips`,
  `TestBulkConnectionIsAFullGroupOnALossyPathWithoutBBR`, `TestStateReportsTheBytesThatWaitForTheReceiver`, `TestStateHasTheUnitsOfThePathModel` and `TestGroupPollsTheStateOfKernelSockets`.
