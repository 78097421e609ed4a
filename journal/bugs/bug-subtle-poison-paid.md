# Some poison is paid

Status: open

**Found by** a model-run tester of the audit, with the attack matrix.

**Symptom.** Slightly scaled updates, gradient ascent on a model with noisy gradients, weak subtractions, `alie`, late noisy replays at 1 bit on equal data, and poison in a quarter of the blocks of every stripe
are paid. So are attacks with a forged signature. The [threat model](../../docs/threat-model.md) has their cost.

**Cause.** Each resembles what some honest lab publishes: another language, more steps, or a steady adapter. [The journal](../reuse-and-inversion.md#what-is-not-solved) has what was tried.

**Attempts.** [Weights](../weights.md#what-is-not-fixed) has the tighter bounds that were tried, and what they cost honest labs.

**Test.** `TestSubtlePoisonIsNotPaid`, which is expected to fail and runs on request.
