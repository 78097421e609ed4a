# A slow full node loses an update while f others answer slowly

Status: open

**Found by** a model-run reviewer, in a simulated sweep of uplink rates.

**How it showed.** One of 13 full nodes has an uplink of 5 Mbit/s and a model of 40M parameters, and four others run `slow_serve`. It publishes when the round opens, and its update of round 2 is `rejected`.
No update is lost at 12 Mbit/s, with 4M parameters, or without the adversaries. The scenario also lost one before [a full node uploaded one copy first](bug-full-node-uploads-every-copy.md).

**Cause.** Not traced. The uplink has a quarter of the slowest supported rate, and with it five full nodes are slow, which is more than f. No fix was attempted.

**Test.** `TestSlowFullNodeBehindSlowHoldersLosesNoUpdate` is expected to fail.
