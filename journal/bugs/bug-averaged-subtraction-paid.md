# Attackers who subtracted the mean of a lab's updates were paid

Status: fixed

**Found by** a model-run tester of the audit's fixes, on real nodes. It was a regression of 83522d91, and was never released.

**Symptom.** Ten equal labs train a character MLP of 41,000 parameters with AdamW, each on a tenth of the texts. From round 6 to 30, three of them subtract the mean of one victim's last four updates from their own,
at 0.6 times its norm, and rescale the result. They were paid for 224 of 225 updates, against 14 before that commit, and the loss was 0.05 to 0.06 nats higher than without the attack.
Subtractions of a single update were paid more often too if the victim's text was in upper case: 289 of 300, against 184.

**Cause.** To spare [honest updates of a tiny MLP](bug-chance-opposition-refused-as-subtraction.md), `subtraction` also required a partial cosine to the most opposite source, after a fit to the other sources.
Those included the victim's other updates, which removed most of the subtracted vector. The rule had been measured only against single subtracted updates.

**Failed attempt.** The victim's sources were left out of that fit, and were fitted together as the opposite side. Cells count the paid updates on real nodes, on new seeds.

| Subtracted vector | Without a partial cosine | The attempt |
|---|---|---|
| The mean of 4 updates of one lab | 20 of 375 | **54 of 375** |
| The mean of 2 updates of one lab | 9 of 150 | 10 of 150 |
| One update of a lab with text in upper case | 83 of 150 | 82 of 150 |
| The mean of 2 labs' updates | 64 of 225 | 48 of 225 |
| The mean of 4 labs' updates, [an older bug](bug-subtraction-of-several-labs-paid.md) | 146 of 150 | 147 of 150 |

The first row ruled it out, so its effect on honest labs was not measured.

**Fix.** The rule is reverted. The mean of four updates was then paid in 11 of 225 cases on real nodes.

**Cost.** The honest refusals that the rule had removed are back: 55 of 80,610 updates of tiny MLPs. On new seeds, all checks together excluded 34 of 22,290, 16 of them as `subtraction`.

**Test.** `TestSubtractionOfAMeanOfUpdatesIsRefused` fails on 83522d91.
