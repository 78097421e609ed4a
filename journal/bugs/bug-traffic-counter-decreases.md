# A counter of the metrics decreases

Status: fixed

**Found by** a model-run tester, on real processes.

**Symptom.** `jinhollow_sent_bytes_total{kind="control"}` fell to 0 in 4 of 6,126 scrapes.

**Cause.** It is the difference of two counters that advance at different times.

**Fix.** The API reports the maximum so far.

**Test.** `TestTrafficCountersNeverDecrease`.
