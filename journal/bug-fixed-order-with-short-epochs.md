# A lab that repeats its batches in short epochs is refused as `replay`

Status: open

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

The last two are worth pursuing. Neither was run against the attack matrices or with 48 labs.

**Workaround.** Reshuffle the data in every epoch, as `explain` advises.

**Test.** `TestLabWithAFixedDataOrderAndShortEpochsIsApproved` is expected to fail.
