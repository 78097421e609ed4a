# An explanation had no record while that was being written

Status: fixed

**Symptom.** `TestLightNodeExplainsItsRefusal` failed once on a loaded machine: no full node had a record of the round before the last.

**Cause.** A node drops a round's DAG, and then writes its records in the background. A request in between found neither, and all full nodes drop a round at the same time.

**Fix.** A request waits for the pending write of its round.

**Test.** `TestExplanationIsAvailableWhileItIsWritten` failed before.
