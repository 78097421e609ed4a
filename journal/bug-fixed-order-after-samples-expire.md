# A lab that repeats its batches is refused once their samples have expired

Status: open

**Found by** a model-run tester of the audit on real models, from reading.

**Symptom.** A lab that reads its data in a fixed order is refused as `replay` if an epoch is longer than the samples reach back: 3 rounds with 600 labs, and 168 with 10.

**Cause.** Of an older update a node has only a sketch, which gives the cosine and nothing about the difference.

**Attempts.** The honest lab had a cosine of 0.82 to its previous epoch. A replay with noise of 0.7 times its norm has the same, so any bound that passes the one pays the other
in every round. Samples of 256 rounds would take 1.3 GB at 600 labs. `explain` advises to shuffle anew for every epoch.

**Test.** `TestLabWithAFixedDataOrderIsApprovedAfterItsSamplesExpire`, which is expected to fail.
