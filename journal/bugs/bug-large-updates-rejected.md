# From 3B parameters on, honest labs lose most or all updates

Status: fixed

**Found by** a model-run user trial, in the simulator.

**Symptom.** 50 labs with 10 full nodes at 1 Gbit/s, and no fault. At 3B parameters none of 50 updates was accepted. At 8B a lab sent 8 times its update, and up to 16 times.

**First cause: the unit of a request grew with the model, and the timeouts did not.** An update has at most 64 chunks, so one has 20 MB at 3B and 52 MB at 8B. Four of them share an uplink of 100 Mbit/s for 6 to 17 s.
Nothing showed until a chunk was complete, and a request is overdue after 1.5 s at first. So holders asked other sources, labs took their receivers for faulty and sent further copies, and every copy made the others later.
At 3B a holder received 40 updates' worth of bytes, where it needs 20. Segments of 256 KiB alone gave 50 of 50, with 26.

**Second cause: the events with endorsements ran out.** A chain may have 96. A node spread them over 45 s, which lasts for a transfer of about four minutes. All labs get the same first advice, so the round closes
at once and its transfer, of 10 minutes at 8B, follows the closing. With segments alone every holder had its pieces 15 minutes before the deadline, could not endorse them, and 0 of 50 were accepted.
The events are now spread until the end of the grace period. Holders then took each other's pauses for failures and fetched 35 updates' worth, so their timeout grows before the deadline of an early round: 22.

**Wrong guess:** that the 17 times the traffic for 10 times the model had the same cause. It has [another one](../upload-window.md#spare-pieces).

**Test.** `TestLongTransferLosesNoUpdateAndIsSentAboutOnce` has one case per cause.
