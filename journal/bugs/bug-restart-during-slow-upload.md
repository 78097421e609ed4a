# A slow lab that restarted during its upload was rejected

Status: fixed

**Found by** a model-run tester of timers and outages, as a lead that a test then confirmed.

**Symptom.** A lab with 1 or 5 Mbit/s was down for 1 to 8 s during an upload of 12.5 s. It lost its update in 22 of 144 simulated runs.

**Cause.** After a restart its neighbours open one by one. Each was assigned a share of the chunks, and kept the offer when the next one took them over, so the lab sent its payload about twice.
An early round also refused an upload without a key after 5.25 s, and one with a gap in its last quarter before the deadline.

**Fix.** A reassignment withdraws the offer. An early round waits 15.75 s for an incomplete update without a key, and until its deadline for the last quarter of a slow upload. None of the 144 runs loses the update.
Waiting until the deadline in all cases failed `TestWALCutAnywhereNeverForksTheNode`, and the limit of a round with censors. The cost: a lab that fails for good during its upload holds an early round that long.

**Test.** `TestSlowLabThatRestartsDuringItsUploadLosesNoUpdate`.
