# Attacks that release 0.4.0 refused are paid

Status: open

**Found by** a model-run tester, who ran the matrix tests of release 0.4.0 with their bounds applied to the paid share.

**Symptom.** `partial_replay` is always paid, at 0.03 to 0.04 nats. A lab's first `replay:factor=0.9` is accepted and paid, and so are its first two to four other forged updates. Release 0.4.0 refused them.

**Cause.** The statistical checks that refused these also refused honest labs, and are [deleted](../reputation.md#the-audit). Scores act a cycle later, and no anomaly covers a replay of some stripes.

**Fixed part.** Mixtures, replayed aggregates, predictions, subtractions and strongly noisy replays were paid too, until [reuse](../reuse-and-inversion.md) became an anomaly.
Label flips are [a limit](../../docs/threat-model.md#what-is-not-detected), whose bound `TestLabelFlipsCostAtMostTheirShareOfAMixture` checks.

**Test.** The cases of `TestAttacksThatVersion4RefusedAreNotPaid` that have a `failure`. They are expected to fail, and run on request.
