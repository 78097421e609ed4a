# Some poison is paid

Status: open

**Found by** a model-run tester of the audit, with the attack matrix.

**Symptom.** Slightly scaled updates, gradient ascent on a model with noisy gradients, weak subtractions, `alie`, late noisy replays at 1 bit on equal data, and poison in a quarter of the blocks of every stripe
are paid. So are attacks with a forged signature. The [threat model](../../docs/threat-model.md) has their cost.

Two attacks aim at the anomalies (3 of 10 labs, built-in model, 3 bits, seeds 1503 and 1601). `trend_flip` flips only the steady part of an update, so it has no inversion. It is paid, at 0.092 and 0.114 nats.
`smoothed_mix` does not train, and its own earlier updates hide its reuse. It is paid, at 0.017 and 0.021. Label flips are paid too, which [release 0.4.0 refused](bug-refused-attacks-now-paid.md).

This entry covers weak subtractions of [a lab with another language](bug-subtracted-lab-loses-credit.md) and of [a mean of several labs](bug-subtraction-of-several-labs-paid.md).

**Cause.** Each resembles what some honest lab publishes: another language, more steps, or a steady adapter. [The journal](../reuse-and-inversion.md#what-is-not-solved) has what was tried.

**Attempts.** [Honest credit](../honest-credit.md#forged-signatures-lost) has one against forged signatures. [Allowances](../allowances.md#what-stands-in-the-way) has a penalty that lost, and the best that the effect could do. [Weights](../weights.md#what-is-not-fixed) has the tighter bounds that were tried, and what they cost honest labs.

**Test.** `TestSubtlePoisonIsNotPaid`, which is expected to fail and runs on request.
