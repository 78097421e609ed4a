# A replay that flips a few more signs in each round is paid

Status: fixed

**Found by** a model-run tester, on real nodes.

**Symptom.** A lab published one old update or a constant, and flipped 2 further signs of 12,288 per round. It earned 22 to 24 of 24 credits. Release 0.5.0 stopped paying it by round 4.

**Cause.** The exemption for [a fixed batch order](bug-fixed-order-low-rate-unpaid.md) accepted a drift of any size, however far the model moved.

**Fix.** A drift of under 0.5% of the signs does not spare a lab without a response while the typical response exceeds two deviations of noise. The three labs now earn 3 of 24 each.

**Test.** `TestReplayThatFlipsMoreSignsInEachRoundIsNotPaid`.

**Cost.** None for honest labs in four runs with fixed batch orders at low rates. Such a replay is still paid while the labs have no clear common response, or if it drifts faster, because it then [resembles training](bug-subtle-poison-paid.md).
