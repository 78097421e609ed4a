# Honest updates of a tiny MLP are occasionally refused

Status: fixed

**Fixed by** the [exact audit](../reputation.md#the-audit), which has no such check. `TestUnusualHonestLabsAreAcceptedAndPaid` replaces the tests below, and the rest of this entry describes the earlier audit.

**Found by** a model-run tester, on real nodes. [The entry on `subtraction`](bug-chance-opposition-refused-as-subtraction.md) describes the runs, and counts the refusals by that check.

**Symptom.** To the other checks, MLPs of 2,000 to 4,600 parameters lose 25 of 60,240 honest updates if they have several outputs, and 14 of 20,370 with one. The reasons are `opposed` (15), `replay` (9), `mixture` (6),
`aggregate_replay` (5) and `no_signal` (4). The worst run, SGD on an MLP with one output, lost 15 of 210 to all checks. These counts were taken with the other entry's reverted fix, which only removed refusals as `subtraction`.

**Cause.** The gradients have so few dimensions that the cosines and the novelty of honest labs differ by chance as much as the checks permit. All nodes sample most of such a model, so they err together.

**Attempts.** Those for `subtraction` are in the other entry. No rule was built for the novelty. The refused honest updates have 0.39 to 0.72 of the typical novelty's square, and the `oppose` attacks that `mixture` refuses on the built-in model 0.63 to 0.72.
An exemption for a strong signal [pays replays](bug-fixed-order-with-short-epochs.md), and plain mixtures reach a signal of 590.

**Test.** `TestLowRankUpdatesAreApproved` is expected to fail.
