# Further attempts delay an upload on a very slow uplink

Status: fixed

**Found by** a model-run sweep of uplink rates in the simulator.

**How it showed.** A lab with 1 Mbit/s, a twentieth of the slowest supported uplink, needs 12.5 s for an update of 4M parameters. At a period of 40 s it publishes 20 s before the deadline, as advised, and the update is `rejected`.

**Cause.** Parallel chunks are acknowledged together. If that takes longer than expected, or over 12 s, the lab takes its receivers for faulty and sends the chunks to others too. Those copies take the uplink from the first ones.

**Failed attempts.** Waiting four times as long while more than f receivers wait lowered a light lab's lost updates from 59 to 41 in 144 simulated rounds at 1 Mbit/s.
It [lost updates behind stalled links](bug-stalled-links-delay-retry.md), and was deleted.

A slow uplink, stalled links and faulty receivers give the same acknowledgements. A longer wait for at most f receivers would let faulty nodes delay a lab of their choice.
A wait that followed the measured rate below 3.3 Mbit/s grew with silent receivers, and failed `TestSilentReceiversDelayAnUploadByABoundedTimeInEveryRound`.

**Progress in bytes.** An oracle in the simulator gave an upper bound: no attempt ended while the lab's uplink had a backlog. At 1 and 1.5 Mbit/s that lowered the lost updates from 41 to 14 in 144 rounds.
A real node has no such signal. The kernel reports acknowledged bytes, which a faulty receiver sets, and which a TCP relay accepts without delivering them. So receivers that acknowledge slowly could
hold a lab's attempt open until the holders refuse the update. That would trade a loss far below the supported rate for one that faulty nodes choose, and it was not built.

**Fix.** The signal that the attempts lacked is a receiver's confirmation of a small, verified unit. Chunks of 32 KiB alone made the test pass. The [send window](../upload-window.md) keeps that true for any number of receivers,
and a chunk goes to one receiver at a time.

**Tests.** `TestLightLabWithOneMbitThatPublishesAsAdvisedLosesNoUpdate` and `TestUploadIsSentAboutOnceAndNeverPausesForLong`.
