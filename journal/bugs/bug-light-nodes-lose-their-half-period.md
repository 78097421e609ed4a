# Behind slow full nodes, light nodes got far less than half a period

Status: fixed

**Found by** `TestAdviceAdaptsAfterAnOverloadedRound`, when a change of the spare pieces altered the order of its messages. All figures are simulated.

**Symptom.** 4 full nodes with 16 Mbit/s serve 56 light nodes, at a period of 2 minutes. Two full nodes certified the model 17 s after the decision, and the light nodes had it after 50 s.
They were advised to publish 60 s before the next deadline, which was 27 s away, and 15 of 60 updates were rejected. In other runs the full nodes had been as late as the light ones, and no update was lost.

**Cause.** A deadline followed the model certificate by at least half a period. That ignored the time in which the full nodes send the light nodes the aggregate.

**Fix.** The least time includes it, from the declared capacities, up to another half period.

**Cost.** Only a round whose model reaches the light nodes over half a period after its closing moves the next deadline: by up to 2 s with 555 light nodes on 45 full ones with 1 Gbit/s.
The promise that a deadline stays within 2 s now needs the model at the light nodes within half a period, and not only its certificate. The checker computes that allowance from the roster and the aggregate's size.

**Test.** `TestAdviceAdaptsAfterAnOverloadedRound` and `TestLightNodesHaveHalfAPeriodAfterTheirDownload`.
