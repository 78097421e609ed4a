# Light labs lose credit beside a heavy one

Status: fixed

**Found by** a model-run tester, on real nodes.

**Symptom.** With the weights 16 and seven times 1, and no attacker, the worst lab was paid in 58 to 69 of 80 rounds.

**Cause.** A lab with over two thirds of the weight has no score, and its single noisy measurement is every bound of the other labs' scores. Each light lab was expected to reach the typical light lab's effect, and their mean deficit was taken without the heavy lab.

**Fix.** Effects add no harm while a lab with over a third of the weight takes part. An unscored lab counts in the mean with the typical effect. The hidden opposition, which also rested on one cosine to the heavy lab, has a larger tolerance there. [Honest credit](../honest-credit.md#effects) has the figures.

A second tester still found up to 7 of 80 rounds unpaid beside a lab with two thirds of the weight or more, whose one measurement of the response was every bound.
Ignoring the response there saved all three runs, and was undone: a third tester then got a plain sign flip paid in 40 of 40 rounds at full reputation, in three of three networks.
The honest labs' responses reach -1.3 for several rounds, so no threshold separates them from a flip. `TestFlipThatAllLabsMeasureIsHarmfulBesideAHeavyLab` guards that.

**Second fix.** The light labs measure the response too, and were outvoted. Where the heavy lab's is negative by chance, theirs is positive; for a flip it is near 0 or below. So a shortfall does not count if most of the other scorers' weight contradicts it.
[Honest credit](../honest-credit.md#one-heavy-scorer) has the figures. The second tester's two runs lose no round now.

**Tests.** `TestLightLabsBesideAHeavyOneKeepTheirCreditAndReputation` and `TestResponseThatOneHeavyLabMeasuresCostsNoCredit`.

**Cost.** Beside such a lab, poison that only the effect shows loses reputation, but no credit. [Flips that vouch for each other](bug-flips-vouch-beside-heavy-lab.md) are paid.
