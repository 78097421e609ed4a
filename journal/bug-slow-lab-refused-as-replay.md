# With a large vocabulary, a lab that takes fewer steps is refused as `replay`

Status: open

**Found by** a model-run tester of the audit's fixes.

**Symptom.** Five labs trained a Llama with 32,000 tokens. The lab with 2 steps per round, against 8, lost 2 and 5 of 10 updates, at a cosine of 0.998 to an earlier one.
A lab that alone has weight decay on a sparsely used embedding lost 1 of 8.

**Likely cause.** Nearly all sampled blocks are rows of absent tokens, which get almost the same update in every round. The few others are clipped. So the sample is that of a replay with little noise.

**No fix was run.** Two were rejected by reasoning. An exemption for samples that weight decay dominates would pay for decay alone. One for an innovation in few blocks would pay for a replay with noise in few blocks.
A fix probably needs a sample that prefers the blocks in which the other labs' updates change between rounds.

**Test.** `TestLabWithFewStepsAndALargeVocabularyIsApproved` is expected to fail.
