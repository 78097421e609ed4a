# A different update gets 202 if the node adds the scores

Status: fixed

**Found by** a model-run tester, on real processes.

**Symptom.** From round 3 on, a second update without scores got 202 instead of 409 if only an `averaged` tensor or the step count differed. The node discarded it.

**Cause.** A node adds its own scores to such an update, and may be unable to compute them again for a retry. It therefore compared only the trained values.

**Fix.** It stores the added scores beside the receipt, gives them to a retry, and compares the payload hash. A node that lacks that file, as after a lost disk, still compares the trained values.

**Cost.** Two more fsyncs before the 202, after the header has left. Trainers that send scores pay nothing.

**Test.** `TestRetryWithAnotherStepCountIsRefusedIfTheNodeAddsScores`.
