# A pause during a download raises the request timeout to minutes

Status: fixed

**Found by** scenario seed 700332, in a model-run review.

**Symptom.** A light node is paused for 77 s while it downloads an aggregate. It holds that model 74 s after the pause, which breaks promise 4, and loses its update of the next round.

**Cause.** The replies that had waited in its sockets counted as latency samples, and raised the request timeout from 2 s to 158 s. The node then asked a faulty full node for the manifest,
and asked no other until that call failed after 60 s.

**Fix.** When a timer of the aggregation is overdue by 10 s, the node discards its latency estimate, and earlier requests give no sample. A shorter pause still raises the timeout, in proportion to its length.

**Test.** `TestPauseDuringADownloadDoesNotRaiseTheRequestTimeout`.
