# Just above the floor for uplinks, the model can be up to 16 s late

Status: open

**Found by** 500 new seeds of `TestDeliverySeeds`, after [the fix of larger delays](bug-late-holder-failure-exceeds-grace.md). All figures are simulated.

**Symptom.** The model is late on 62 seeds. None loses an update.

| Seeds | The uplinks need, for the light nodes | With the full nodes' own copies | Last model |
|---|---|---|---|
| 28, below the documented floor | 71 to 89 s | 90 to 96 s | 90 to 119 s |
| 29 | 47 to 59 s | 60 to 64 s | 62 to 75 s |
| 5 | 31 to 47 s | 37 to 54 s, and more while nodes are down | 63 to 66 s |

**Cause.** The documented floor omits the full nodes' own copies, and failed uplinks. So no schedule exists for the second row, unless light nodes, which accept no connections there, serve each other.
In the third row the distribution takes 1.1 to 1.25 times the least time. A full node's uplink serves some 20 requests at once, so they end together, every 13 s, and the last such batch
does not fill all uplinks. Framing adds a few percent.

| Attempt, on seeds 48000033 and 48000069 | Last model |
|---|---|
| Before any | 63 to 66 s |
| Light nodes ask a full node only once it has all parts | 66 to 83 s: the full nodes finish in 9 to 26 s, but their uplinks idle meanwhile |
| No hedged requests from light nodes; no further sources | Unchanged |
| **No node repeats a request within the queueing time** | 59 to 63 s |

Serving one request at a time would shorten the last batch. That was not built.

**Test.** `TestModelIsTimelyJustAboveTheUplinkFloor` is expected to fail.
