# A slow full node loses an update while f others answer slowly

Status: fixed

**Found by** a model-run reviewer, in a simulated sweep of uplink rates.

**How it showed.** One of 13 full nodes has an uplink of 5 Mbit/s and a model of 40M parameters, and four others run `slow_serve`. It publishes when the round opens, and its update of round 2 is `rejected`.
No update is lost at 12 Mbit/s, with 4M parameters, or without the adversaries. The scenario also lost one before [a full node uploaded one copy first](bug-full-node-uploads-every-copy.md).

**Cause.** A lab that publishes while its neighbours open the round reassigns the unsent chunks for each of them, and did not tell the earlier receivers.
They requested the stale offers one by one, and backed off for up to 3 s after each rejection, before they reached their own chunks. An upload of 25 s took 60 to 76 s.

**Fix.** The lab sends a rejection for each offer that it withdraws, and the receiver deletes that offer. Earlier releases ignore a rejection without a request.

| Uplink, 10 seeds of two rounds | Lost updates before | After | Mean sync time before | After |
|---|---|---|---|---|
| 4 Mbit/s | 9 | 2 | 98 s | 85 s |
| 5 Mbit/s | 7 | 1 | 96 s | 76 s |
| 12 Mbit/s | 0 | 0 | 85 s | 58 s |

The remaining losses were not traced. The node also [forwarded other updates first](bug-forwarding-delays-own-upload.md).

**Tests.** `TestSlowFullNodeBehindSlowHoldersLosesNoUpdate`, `TestReassignedChunksAreWithdrawn`, `TestWithdrawnOfferIsNotRequested`.
