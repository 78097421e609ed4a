# Each faulty lab pins 27 MB in a full node

Status: fixed

**Found by** a model-run tester, on real processes of 0.5.0.

**Symptom.** 199 light labs each send all but the last byte of two responses of 13 MiB, for calls that the node never made. The node grows to 5.5 GB, against a documented 4 GB.

**Cause.** The reader allocated the announced length before it knew whether anybody awaited the frame. The limit of 13 MiB dated from before chunks were sent in segments of 256 KiB.

The same mistake had three more places. A peer could leave 64 responses of up to 1 MiB unread, with their requests of 64 KiB. It could let 26 MiB of refusals queue on each of two connections, and 8 MiB of control messages.

**Fix.**

- A response that no call awaits is discarded as it arrives, and the other frames have at most 1 MiB + 1 KiB.
- A served call takes a slot before its handler runs, and keeps it until its response is written. All peers share 128 slots, and each has one of its own per channel, or two for blobs.
- A refusal is dropped behind a full queue, and a light node's control queue has 2 MiB.

One shared pool alone would let faulty labs stop all calls. Closing the connections that hold the most would hit honest downloaders, which legitimately hold more than a faulty lab's share.

**Result.** 199 labs that hold partial frames on two connections, and unread responses on two, take 0.98 GB of live heap, including the shared slots.
A real node with a small model peaked at 1.65 GB resident in one run, in which they requested a recipe of 1 MB 64 times each. Its rounds went on.
When they also reconnect every 8 s, what they held becomes garbage, and a small model's `GOGC` of 250 lets the heap reach 3.5 times the live one. Over 14 reconnections the node reached 2.8 GB, and in a shorter run 2.9 GB.
With `GOGC=10` it peaked at 1.05 GB and then stayed below 1 GB, so nothing leaks, and the computed bound is about 3.3 GB. The true model size was not run.

**Cost.** While the shared slots are taken, a peer's calls on one channel are answered one after another.

**Tests.** `TestUnawaitedResponseTakesNoMemory`, `TestLabsThatReadNothingHoldBoundedMemoryAndBlockNoOtherCaller` (with `-faulty-labs 199` for that figure) and `TestControlQueueOfALightNodeIsShort`.

**A regression,** found by a model-run tester: the first version counted a discarded response by its announced length, which it did not check. Eight bytes added 4.3 GB to `jinhollow_received_bytes_total`.
The length is now checked, and counted once the body is read. A traced node reads such bodies, so that the trace has every frame. Tests: `TestUnawaitedResponseIsCountedOnlyOnceItIsRead` and `TestUnawaitedResponseIsTraced`.
