# Attacks that release 0.4.0 refused are paid

Status: open

**Found by** a model-run tester, who ran the matrix tests of release 0.4.0 with their bounds applied to the paid share.

**Symptom.** Each row is one run on the built-in model, with the settings of its test. Shares count from the attack's fifth round on, and the loss is in nats above the honest labs alone.

| Attack | Bound of 0.4.0 on the accepted share | Paid now | Loss now |
|---|---|---|---|
| `replay:noise=1` | 20% | 75% | +0.054 |
| `replay_aggregate:noise=1`, `preempt` | 20% | 100% | -0.001, +0.023 |
| `mix`, `partial_replay`, `oppose:factor=1` | 0% | 100% | -0.004, +0.037, +0.031 |
| `label_flip`, late | 50% | 95% | +0.074 |
| `label_flip` by a third of the weight | 70% | 98% | +0.088 |
| `replay_aggregate` by 32 light labs of 40 | 0% | 3% | -0.015 |

The first `replay:factor=0.9` of each lab is accepted too. The old bounds on `sign_flip`, `sign_flip:factor=4`, `noise`, `copy` and `stripe_poison` hold for the paid share, but their first updates count.

**Cause.** The statistical checks that refused these also refused honest labs, and are [deleted](../reputation.md#the-audit). No anomaly covers a mixture, a subtraction or a replay of some stripes,
and a label flip is another language to every score.

**Test.** The cases of `TestAttacksThatVersion4RefusedAreNotPaid` that have a `failure`. They are expected to fail, and run on request.
