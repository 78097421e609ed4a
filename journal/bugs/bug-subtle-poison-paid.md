# Some poison is paid

Status: open

**Found by** a model-run tester of the audit, with the attack matrix.

**Symptom.** Label flips cost up to 0.11 nats, and late sign flips 0.085. Updates scaled by 1.3 are paid, and so are noisy replays at 1 or 2 bits.

**Cause.** Each resembles what some honest lab publishes: another language, a converged model, more steps, or coarser rounding.

**Attempts.** [Weights](../weights.md#what-is-not-fixed) has the tighter bounds that were tried, and what they cost honest labs.

**Test.** `TestSubtlePoisonIsNotPaid`, which is expected to fail and runs on request.
