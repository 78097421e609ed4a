# A substitute holder refuses an honest update with a stripe that all labs repeat

Status: open

**Found by** a model-run tester of the audit. [An earlier fix](bug-substitute-refuses-uneven-update.md) does not cover this case of `partial_replay`.

**Symptom.** One stripe of every lab's synthetic update nearly repeats. In two rounds, a holder of that stripe crashes while the same slow lab still uploads.
In the second round, that lab's update is rejected as `partial_replay` after its 202, while the 11 equally repeating updates are accepted. Later rounds pass.
On real processes, 5 of 11 networks lost the update. The tester's control lost none in 10 rounds, and neither did 10 rounds without the repetition.

With real training and one large value added to each update, one of seven full nodes once gave this refusal to two honest labs and was outvoted. That was not traced.

**Cause.** `measurePiece` needs an earlier piece of the same lab and stripe, and otherwise sets `repetition` to NaN.
In the first round the substitute has the stripe of one lab only. That piece shows no deviation, so the node fetches no reference stripe.
In the second round the piece repeats, and the node fetches the other labs' pieces, but has no earlier ones. `computeStripeReference` counts their NaN as 0.

**Attempts.** No fix was tried. To confirm the cause, a temporary build counted that NaN as 1, and the test passed. Its effect on the detection of replays was not measured.
The tester proposes to refuse a repetition only if the node has earlier pieces of that stripe for enough weight.

**Test.** `TestSubstituteHolderEndorsesASharedRepetitionInItsSecondRound` is expected to fail with an earlier piece of one lab only, and passes with earlier pieces of all labs.
