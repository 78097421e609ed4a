# A tenth of the labs that drip once lengthen every lab's lead

Status: fixed

**Found by** a model-run fixer, in simulations of [labs that drip in turn](../long-holds.md).

**Symptom.** 11 of 90 labs drip in one round. All labs are then advised to publish 58 s before the deadline instead of 2.5 s, and 46 s in the round after. They lose half of their time to train.

**Cause.** The transfer time is that until nine tenths of the updates are endorsed. A node already left out the last third if it had room for all of them and no source, but only before the deadline.

**Fix.** It leaves them out after the deadline too, and extrapolates from the others as before. The lead stays at 2.5 s, also with 29 dripping labs.

**Cost.** None was seen in the tests of slow holders and of the advice.

**Test.** `TestDrippingLabsLengthenNoOtherLead`.
