# Attackers who subtract the mean of several labs' updates are paid

Status: open

**Found by** a model-run developer, on real nodes, in the runs for [another bug](bug-averaged-subtraction-paid.md), which describes the workload.

**Symptom.** Three of ten labs subtract the mean of four labs' previous updates from their own, at 0.6 times its norm. They were paid for 146 of 150 updates, and the loss was 0.083 and 0.090 nats higher
than without the attack (two seeds). With the mean of two labs, 64 of 225 were paid. With one update of a lab whose text is in upper case, 83 of 150 were. No honest update was excluded.

**Likely cause.** `subtraction` bounds the cosine to a single source. The cosine to each of n independent updates is that to their mean divided by the square root of n, so it stays within the gap of 0.2.

**Attempts.** None. The [gap](audit-sealed.md#late-sign-flips-and-weak-subtractions) already [excludes some honest updates](bug-chance-opposition-refused-as-subtraction.md), and a bound on a sum of sources has not been tried.

**Test.** `TestSubtractionOfAMeanOfSeveralLabsIsRefused` is expected to fail.
