# A negative constant is always paid

Status: fixed

**Found by** a model-run tester, on real nodes.

**Symptom.** A lab that published a negative constant, with another magnitude in each round, earned 40 of 40 credits. Three such labs of ten cost 0.68 nats.

**Cause.** A signature had a set bit for each positive value, and one without any stood for a lab without an update. No anomaly was computed for it.

**Fix.** The contribution records say who has an update. A signature also has a hash of all signs of each piece, without the padding, whose signs the encoder draws anew for each magnitude. So a constant is found also if it lies outside the sample. [Honest credit](../honest-credit.md#signatures) has the options.

**Test.** `TestRepeatedSignsAreNotPaidFromTheThirdRound`.

**Cost.** 6 bytes per lab and stripe in an aggregate, and protocol version 6. Exact zeros inside a nonzero block get random signs too, so such a constant counts as a noisy replay.
