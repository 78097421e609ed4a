# A slow full node forwards other updates and loses its own

Status: fixed

**Found by** a model-run tester of dispersal, on real processes.

**How it showed.** One of 16 full nodes had an uplink of 1 Mbit/s, with `stripes = 1`, 4M parameters and a period of 30 s. It published when round 1 opened, and some runs rejected the update after its 202, without any fault.
In simulation, with a period of 40 s, a node with 3 Mbit/s queued 64 chunks for others, and lost the update that it published as advised about 20 s later.

**Cause,** from a trace. Only the receivers' windows bounded what a node sent, and a sent chunk cannot be withdrawn. In the first second of a round the node queued 45 to over 100 s of its uplink,
before it could notice any congestion. The receivers soon had those chunks from other nodes, but the own chunks waited behind them on every connection, also in the next round.
[Premature further attempts](bug-retries-delay-slow-upload.md) were a second cause.

**Failed attempts.** Pausing or pacing the forwarding during the own upload, a longer stall timeout, and not offering the last eighth to all neighbours each left 74 to 76 of 77 lost updates.
None bounded the queue before a first measurement.

**Fix.** Full nodes confirm each received chunk. Until a node has measured the slowest supported uplink, its unconfirmed chunks may take 3 s at the highest confirmed rate.
Requests that have waited for over a chunk timeout are returned, because most have found another source. The window does not apply to neighbours that run an earlier release.
The uplink's rate also no longer counts a queued copy that its receiver had from another node, which gave 1.5 Mbit/s on a link of 1.

| Case | Lost before | After |
|---|---|---|
| Simulated, 432 rounds at 2, 3 or 5 Mbit/s | 96 | 0 |
| Simulated, 144 rounds at 1 Mbit/s | 108 | 30 |
| Real, 10 full nodes, 2 Mbit/s, period 30 s | 4 of 4 | 0 of 4 |
| Real, 16 full nodes, 1 Mbit/s, period 60 s | 2 of 4 | 0 of 4 |
| Real, the same at 30 s | 3 of 4 | 3 of 4 |

"After" was measured with a longer wait before further attempts, which has [since been deleted](bug-stalled-links-delay-retry.md).
The simulated rounds have 4M parameters, 10 or 16 full nodes and a period of 40 s. In the last row the first update is accepted after 17.5 s instead of 24.8.
That is over half a period, so the later rounds open too late for an upload.

**Cost.** A control message of 18 bytes per step and source, unless another message carries the count. A node with an unmeasured uplink forwards only 1.25 MB before its first confirmation.

**Tests.** `TestSlowFullNodeThatForwardsOtherUpdatesLosesNoUpdate`, `TestSlowFullNodeLosesNoFirstUpdate`, and those of `send_window_test.go`.
