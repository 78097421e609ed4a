# A transport test failed beside the race builds of other packages

Status: fixed

- **Found by:** a model-run test of the whole suite on a loaded machine.
- **How it showed:** Under the race detector, `TestBulkConnectionFillsALossyPathWithoutBBR` measured 7.5 Mbit/s, below its limit of 10.
- **Cause:** Both hosts and the emulated path share one thread in real time, so the rate follows that thread's CPU time: 28 to 44 Mbit/s in 32 runs on four busy cores,
  12 to 16 beside six busy loops on one core, and 0 beside twenty. `scripts/test.sh` ran the real-time packages apart from the others only without the race detector.
- **Fix:** It does so in both passes. The test and its limit are unchanged, and it still fails on a machine that other processes saturate.
- **Cost:** The race pass takes longer.
