# One frozen full node kept the light nodes from the model for a period

Status: fixed

**Found by** a model-run tester who checked request histories.

**Symptom.** With a small model, 22 light nodes got the model after 117 s and lost the next round, although three healthy full nodes held it.

**Cause.** An upload of one poll's length looked like a slow uplink, and the frozen node had forwarded most chunks. So all three took their uplinks for slow, and refused light nodes for a period.

**Fix.** An upload below 1.5 s no longer shows a slow uplink, and a refusal ends 5 s after the decision. A slow node may therefore get the requests of light nodes that are later than that.

**Test.** `TestShortUploadDoesNotShowASlowUplink` and `TestSlowUplinkRefusesLightNodesForSecondsOnly`.
