# Attackers who predict a lab's update take its credit

Status: open

**Found by** a model-run tester, with an attack on the rule of [reuse](../reuse-and-inversion.md#reuse).

**Symptom.** Seven labs train a GPT, and each repeats its batches every 10 rounds. Two run `preempt:age=9`: they publish a victim's update of the previous epoch one round before the victim repeats it.
In 44 rounds the two victims earned 84% and 80% of their credit, and the attackers 84% and 86% (one run, seed 209).

**Cause.** The attacker's earlier update predicts the victim's, which is what reuse measures. The regression discounts only the victim's own last 8 cycles. An attacker who knows a lab's data and batch order could do the same without any epoch; that was not run.

**Attempts.** A tolerance of the squared cosine to the typical lab's nearest peer paid both victims, but also all of `mix:noise=1` on the GPT. A longer history only moves the limit.

**Fixed part.** An update with a part that only the current model explains is not judged by the earlier updates that resemble it ([honest credit](../honest-credit.md#predictions)). On the seeds 12 and 13 of `long_epochs`, honest labs earned 440 of 440 credits instead of 437.

**What remains.** An attacker can subtract its prediction from its own training. The victim's update then opposes that earlier one, exactly as the update of a lab that subtracts does. Sparing it would pay every subtraction. At a low rate, [a replay of a long epoch](bug-replayed-epoch-frames-lab.md) takes the victim's credit too.

**Workaround.** Shuffle each epoch, with a private seed.

**Test.** `TestLabThatAttackersPredictIsPaid`, whose case `subtracted prediction` is expected to fail.
