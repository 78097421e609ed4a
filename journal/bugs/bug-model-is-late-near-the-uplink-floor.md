# Just above the floor for uplinks, the model can be a few seconds late

Status: open

**Found by** 500 new seeds of `TestDeliverySeeds`, after [the fix of larger delays](bug-late-holder-failure-exceeds-grace.md). All figures are simulated.

**Symptom.** On 5 seeds the last light node has the model 63 to 66 s after the deadline. The uplinks of the full nodes that are up need 51 to 55 s to send all nodes the aggregate.

**Cause.** The distribution takes 1.1 to 1.25 times that floor. A full node's uplink serves some 20 requests at once, so they end together, every 13 s, and the last such batch
does not fill all uplinks. Framing adds a few percent.

| Attempt, on seeds 48000033 and 48000069 | Last model |
|---|---|
| Before any | 63 to 66 s |
| Light nodes ask a full node only once it has all parts | 66 to 83 s: the full nodes finish in 9 to 26 s, but their uplinks idle meanwhile |
| No hedged requests from light nodes; no further sources | Unchanged |
| **No node repeats a request within the queueing time** | 59 to 63 s |

Serving one request at a time would shorten the last batch. That was not built.

**Test.** `TestModelIsTimelyJustAboveTheUplinkFloor` is expected to fail.
