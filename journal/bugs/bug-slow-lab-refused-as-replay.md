# With a large vocabulary, a lab that takes fewer steps is refused as `replay`

Status: fixed

**Fixed by** the [exact audit](../reputation.md#the-audit), which has no such check. `TestUnusualHonestLabsAreAcceptedAndPaid` replaces the tests below, and the rest of this entry describes the earlier audit.

**Found by** a model-run tester of the audit's fixes.

**Symptom.** Five labs trained a Llama with 32,000 tokens. The lab with 2 steps per round, against 8, lost 2 and 5 of 10 updates, at a cosine of 0.998 to an earlier one.
A lab that alone has weight decay on a sparsely used embedding lost 1 of 8; that case was not run again.

**Cause.** Nearly all sampled blocks are rows of absent tokens, which get almost the same update in every round. Where it was refused, the slow lab had a residual of 0.001 to 0.024.
A replay with noise of 0.01 has 0.004, and one with 0.1 has 0.03 and is paid. So no bound on the residual separates them.

**Partial fix.** An update is no replay if it is new in the 8 sampled blocks that the other labs change most, and has a strong signal there.

**Attempts,** on three recorded runs of that Llama, each audited with several sets of private samples. The targeted replay has noise of 0.3 in all tensors but the two vocabulary tables.

| Rule | Slow lab's updates lost, of 120 | Targeted replays refused, of 21 |
|---|---|---|
| None | 10 | 14 |
| Weight each block by the others' typical change | Not adopted: at least 22 of 27 refused samples stayed below the bound | |
| 4 changing blocks, and the signal of the whole innovation | 0 | Not run; it paid such replays in the unit test |
| The signal of the innovation's changing blocks | 0 or 1 | 2 |
| A separate fit of those blocks to all sources | 6 | 14 |
| A separate fit to the lab's own sources and the nearest one | 1 | 14 to 16 |
| **The same with 8 blocks** | **0** | **14** |

The rule was chosen on those runs. With other samples, of one of them and of a new run, the lab lost 1 of 80 updates instead of 2. On real nodes it lost none of 20; one of those two seeds had lost 1 of 10.
`replay:noise=0.03` in the case `vocabulary` is paid in 3 of 38 rounds, as before.

**Cost.** A model-run tester of this fix replayed an update with 5 to 30% of its dense rows halved, on seven real nodes. That difference is a part of the old gradient, so it has the signal.
In two runs each, 27 of 48 such replays were paid with the rule and 17 of 48 without.

**That cost is removed:** a block that is a multiple of its source's no longer counts as trained. `TestReplayWithRescaledTrainedBlocksIsRefused` fails without that.
Four new recorded runs, which chose no bound, were each audited with three seeds:

| Rule | Slow lab's updates lost, of 120 | Replays with halved rows paid, of 48 | Replays times 0.8 to 1.4 paid, of 48 |
|---|---|---|---|
| None | 18 | 9 | 31 |
| Changing blocks | 2 | 29 | 25 |
| **Without the rescaled ones** | **1** | **6** | 27 |

The labs with 8 steps lost none of 480. In two of those runs on five real nodes, the slow lab lost none of 20, and 1 of 8 replays with halved rows was paid.

**What remains.** A sample of 256 blocks has about six of the dense layers, and can have too few. `explain` advises to take as many steps as the others, who lost no update.

**Test.** `TestLabWithFewStepsAndALargeVocabularyIsApproved` passes, but the fix changed its input: its trained blocks now share a subspace.
A later step of the fix also removed one of its replays and halved the noise of another, from 1 to 0.5. A model-run tester of the fix found that. The original inputs are restored, and these tests are expected to fail:

- `TestLabWithFewStepsIsApprovedIfTrainedBlocksShareNoSubspace` is the bug's original test, unchanged but for its name. Its trained blocks are independent noise, which has no signal, so the lab is still refused.
- `TestReplayWithStrongNoiseInTheTrainedBlocksIsRefused` has the two replays. Of eight audits each, the one with noise of 1 is paid in 6, and the one whose trained blocks are only noise in 4.
  With 16 other draws of the noise, they were paid in 0 and 12. The second replay is nearly the honest input of the original test, so one rule can hardly pass both.
- `TestLabWithFewStepsIsApprovedIfTheSampleLacksTrainedBlocks`.
