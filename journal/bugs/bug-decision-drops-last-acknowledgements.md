# A decision right after an upload lowers the measured uplink rate

Status: fixed

**Found by** a model-run tester of mixed networks, on real processes.

**How it showed.** A light lab with 3.2 Mbit/s published last, at a round trip of 4 ms. In 17 of 45 rounds it then measured about a third of that rate or less.
`upload_problem` named the uplink, and the lead was 23 s instead of 5.6. No update was lost.

**Cause.** Only a poll counted the acknowledgements, and parallel chunks are acknowledged together. If the decision preceded the next poll, the node saved the partial rate and recorded an incomplete upload.

**Fix.** The decision first counts the acknowledgements that have arrived since the last poll. In 40 rounds the lead is 5.2 to 5.8 s.
That of a full lab, whose updates were accepted after 2.0 to 4.5 s in 20 rounds, is about twice that time in each.

**Test.** `TestAcknowledgementsJustBeforeTheDecisionCountInTheUplinkRate`.
