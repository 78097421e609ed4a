# A lab that repeats its batches in short epochs is refused as `replay`

Status: fixed

**Fixed by** the [exact audit](../reputation.md#the-audit), which has no such check. `TestUnusualHonestLabsAreAcceptedAndPaid` replaces the tests below, and the rest of this entry describes the earlier audit.

**Found by** a model-run tester of the audit's fixes.

**Symptom.** Honest labs trained a small Llama with AdamW on real nodes, some in a fixed data order. Refusals began in the third to fifth epoch, and then often hit every round.
The [fix for long epochs](bug-fixed-order-after-samples-expire.md) neither caused nor changed this. Each row is one run.

| Updates refused, by rounds per epoch | 2 | 3 | 4 | 6 | 10 | 20 | 38, 40 |
|---|---|---|---|---|---|---|---|
| 48 labs, learning rate 5e-5, 62 rounds | 57 | 54 | 49 | 39 | 19 | 1 | 0 |
| 48 labs, 3e-4, 70 rounds | 51 | 0 | 0 | 0 | 0 | 0 | 0 |
| 12 labs, 5e-5, 50 rounds | 41 | 28 | 13 | 0 | 0 | 0 | 0 |
| The same at 754da39, before that fix | 43 | 30 | 12 | 0 | 0 | 0 | 0 |
| The same, reshuffled in every epoch | 0 | 0 | 0 | 0 | 0 | 0 | 0 |

**Cause.** The novelty check of `checkReplay` refuses them, which `isNewEpoch` does not lift. Earlier epochs of the same batches explain nearly all of the update,
so its residual is below the bound even when multiplied by `trainedOwnDiscount`. The tester suggested that this takes several earlier epochs in the regression, refused updates among them.
The attempts confirm the check, but removing those sources does not end the refusals.

**Attempts,** none adopted. Each had one run of the case with 12 labs on real nodes, and the tests of `internal/audit`.

| Change | Refused at 2, 3 and 4 rounds per epoch | Replay tests |
|---|---|---|
| None | 41, 28, 15 | Pass |
| `isNewEpoch` also lifts the novelty check | Not run: no sample expires in that case. The unit test is still refused | `TestReplaysOfExpiredSamplesAreRefused` fails: mixtures are paid |
| A strong signal lifts it, with or without expired samples | 0, 0, 0 | Six fail: rescaled replays, mixtures and replays of the aggregate are paid |
| Of the lab's older updates, only the nearest is a source | 45, 32, 20 | Two fail: a noisy replay of an epoch is paid |
| Of the lab's older updates, only accepted ones are sources | 40, 15, 8 | Pass |
| `trainedOwnDiscount` of 60 instead of 20 | 0, 0, 0 | `TestLabWithFewStepsAndALargeVocabularyIsApproved` fails: a rescaled replay and one with noise of 0.01 are paid |

**A rule for drift,** not adopted either. It compared an update with each own source at a cosine above 0.8, after subtracting in each block the mean at each level of that source.
It lifted the novelty check if every difference had an energy of 0.004 and a signal of 1.55, the largest met the novelty bound, the residual was no smaller than the smallest,
and that one kept half of its signal, and 1.55, after a fit to the momenta and its six nearest sources. It was off where the typical residual is below 0.25.
On 12 real nodes it cut the refusals at 2, 3 and 4 rounds per epoch from 45, 41 and 35 of 50 to 0, 0 and 2. But it pays more replays, and so does the higher discount.

The table counts accepted updates, on seeds that chose no threshold. Updates of a two-layer Llama were recorded at learning rates of 2e-5 to 5e-5, and then decided by the attack matrix's
auditors and accept rule, with 10 or 12 labs. In the attacks, three labs forge and approve everything, and two are absent. The totals of 222 and 540 are of four seeds, and the others of two.

| Updates | Total | Present audit | Rule for drift | Discount of 60 | Only accepted sources |
|---|---|---|---|---|---|
| Honest, 2 to 4 rounds per epoch | 540 | 321 | 526 | 500 | 297 |
| In every round: exact replays | 96 | 0 | 0 | 0 | 0 |
| Rescaled replays, 6 variants | 576 | 0 | 0 | 5 | 0 |
| Replays with noise of 0.01 to 0.3, 17 variants | 1,632 | 0 | 0 | 93 | 0 |
| The previous replay plus 0.0125 times each of 16 public updates | 96 | 12 | **63** | 96 | 12 |
| In every second round, by labs that train short epochs in the others: rescaled replays | 222 | 0 | 1 | 34 | 0 |
| Replays with noise of 0.05 | 222 | 0 | 0 | 192 | 0 |
| Replays with noise of 0.1 | 222 | 70 | **130** | 129 | 72 |
| Replays plus 0.03 times another lab's update | 222 | 0 | **166** | 127 | 0 |
| Replays plus 0.009 times the sum of the others' | 222 | 0 | **138** | 73 | 0 |

With 48 labs the rule raised the accepted updates at 2 to 10 rounds per epoch from 82 to 197 of 200. With a vocabulary of 16,000 tokens it changed nothing: 43 of 75.

**Why no bound separates them.** Two epochs differ by so little that a small share of a public update gives a replay the same residual and as much signal.
These are the 4th to 96th percentiles at one auditor, with 12 labs at 2e-5:

| Update | Residual | Signal |
|---|---|---|
| Honest, 2 rounds per epoch | 0.007 to 0.018 | 3.9 to 13 |
| Replay with noise of 0.03 | 0.008 to 0.013 | 1.4 to 6.9 |
| Replay plus 0.014 times the sum of the others' updates | 0.010 to 0.026 | 3.3 to 7.4 |
| Replay plus 0.03 times another lab's update | 0.009 to 0.017 | 16 to 33 |
| Honest, new batches | 0.40 to 0.52 | 4.2 to 11 |

The present audit does not stop such a replayer either once it uses a larger share: with 0.2 times another lab's update, 92 of 96 replays were paid.

**Workaround.** Reshuffle the data in every epoch, as `explain` advises.

**Test.** `TestLabWithAFixedDataOrderAndShortEpochsIsApproved` is expected to fail. `TestReplaysAfterShortEpochsAreRefused` passes, and fails with the rule for drift and with the discount of 60.
