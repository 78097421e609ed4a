# A slow full node lost every second update

Status: fixed

**Found by** a model-run tester of the core.

**How it showed.** One of 13 full nodes had an uplink of 3 Mbit/s and published by `seconds_to_publish`. Every second update was `rejected` after its 202.

**Cause.** To save a hop, a full node offered every chunk to all neighbours at once if one copy would take under 3 s. It then uploaded up to 12 copies, but the
advice left time for one and a half. The lost round lowered the measured rate, so the next round sent one copy, succeeded and raised the rate again.

**Fix.** The special case is deleted: a full node uploads as a light node does. A stricter condition would not cover the first round, whose rate is unknown,
and requests that are queued on the uplink cannot be withdrawn.

**Cost.** One more hop for a full node's payload. Earlier measurements put that at 0.8 s with [40 full nodes on a drawn ring](../source-selection.md),
and at 0.05 s in the mean of [48 scenario seeds](../ablation.md).
It also let [a stalled upload hold an early round](bug-stalled-upload-holds-early-round.md). With 4 of 13 full nodes that answer slowly, an early round of 4M parameters takes 25 to 38 s instead of 12 to 18 s.

**Test.** `TestSlowFullNodeThatPublishesAsAdvisedLosesNoUpdate`.
