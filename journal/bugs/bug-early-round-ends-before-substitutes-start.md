# An early round gave up on an update before its substitutes started

Status: fixed

**Found by** a model-run review of the bound of 10 s on the default straggler timeout, with 56 simulated early rounds of slow links and faulty holders.

**Symptom.** At a period of one hour and a transfer of 7 to 10 minutes, f censors made one to three honest labs lose their updates, in 2 of 4 runs. With the unbounded default of 90 s, one of those was rerun and lost none.

**Cause.** Before the deadline of an early round, the delay between ranks of substitutes grows with the transfer time. The 15 s for which a node waits for verdicts did not.

**Fix.** That wait is at least eight of those delays, as it is after the deadline. The delay falls to its usual value as the deadline nears, so promise 4 is unaffected.

**Test.** `TestCensorsCostNoUpdateInAnEarlyRoundWithALongTransfer`.
