# Light labs get a chosen honest full node suspended

Status: fixed

**Found by** a model-run tester, on real processes of 0.5.0.

**Symptom.** 85 light labs send one full node an absence and its withdrawal, one at a time. All other full nodes suspend it for five rounds, and it loses its updates.

**Cause.** The node carries each of them in an event. Its neighbours took a lead of 160 events, plus one per known header or evidence, for proof of a flood.

Adding the registrations to that allowance would not have sufficed. It compared an announced height with the items that the receiver had already admitted, so headers alone
got the carrier suspended at a node that connects late. Refusals and changes were missing too. An allowance for all that labs can cause is the validity limit itself, from about 130 labs on.

**Fix.** A long chain counts only if its creator has also signed over 16 events without an item or a flag. A correct node signs such events only as the markers of the grace period, whatever it receives.

**Cost.** A flooder that puts an item into each event is throttled by the admission limit, and not suspended. No node can tell it from the victim of this attack.

**Test.** `TestCarrierOfManyItemsIsNotReported`, with headers and with registrations. `TestFaultyMemberSeeds` finds the bug in 1 of 200 seeds.
