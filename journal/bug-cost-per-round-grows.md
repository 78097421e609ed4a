# CPU time and memory grow over the rounds with drawn holders

Status: open

**Found by** a model-run test of [2,000 rounds](long-run.md).

**Symptom.** In `operations/drawn-holders` the CPU time per round rose by 28 to 49% until about round 700, and memory by 1.5 to 2.1 kB per round after that. No update was lost.

**Cause.** Unknown. A smaller network on a fixed ring shows neither.

**Attempts.** None since that measurement. The next step is to compare profiles of an early and a late round.

**Test.** `TestCPUTimePerRoundDoesNotGrowWithDrawnHolders` is expected to fail, and runs on request. It has not been run yet; its bound comes from the earlier measurement.
