# Attacks that release 0.4.0 refused are paid

Status: open

**Found by** a model-run tester, who ran the matrix tests of release 0.4.0 with their bounds applied to the paid share.

**Symptom.** `partial_replay` is always paid, at 0.03 to 0.04 nats. A lab's first `replay:factor=0.9` is accepted and paid, and so are its first two to four other forged updates. Label flips are paid, at 0.12 to 0.19 nats. Release 0.4.0 refused these, and held label flips to 0.02 nats by paying a third of them.

**Cause.** The statistical checks that refused these also refused honest labs, and are [deleted](../reputation.md#the-audit). Scores act [a cycle later](../allowances.md#what-stands-in-the-way), and no anomaly covers a replay of some stripes.

**Fixed part.** Mixtures, replayed aggregates, predictions, subtractions and strongly noisy replays were paid too, until [reuse](../reuse-and-inversion.md) became an anomaly.
Replays of whole stripes, but [not of rows](bug-lazy-forgeries-paid.md), are found by [the hashes of their pieces](../honest-credit.md#signatures) since 0.6.0.

**Label flips** resemble another language, so their pay may be unavoidable, but their cost misses the target of 0.05. Release 0.4.0 [told the two apart](bug-minority-language-excluded.md) in most runs, by the blocks that they train.
`TestLabelFlipsCostAtMostTheirShareOfAMixture` only checks 0.41 nats, the bound of an undefended mixture.

**Test.** The cases of `TestAttacksThatVersion4RefusedAreNotPaid` that have a `failure`. They are expected to fail, and run on request.
