# A substitute holder refuses an honest update with a stripe that all labs repeat

Status: fixed

**Found by** a model-run tester of the audit. [An earlier fix](bug-substitute-refuses-uneven-update.md) does not cover this case of `partial_replay`.

**Symptom.** One stripe of every lab's synthetic update nearly repeats. In two rounds, a holder of that stripe crashes while the same slow lab still uploads.
In the second round, that lab's update is rejected as `partial_replay` after its 202, while the 11 equally repeating updates are accepted. Later rounds pass.
On real processes, 5 of 11 networks lost the update. The tester's control lost none in 10 rounds, and neither did 10 rounds without the repetition.

With real training and one large value added to each update, one of seven full nodes once gave this refusal to two honest labs and was outvoted. That was not traced.

**Cause.** `measurePiece` needs an earlier piece of the same lab and stripe, and otherwise sets `repetition` to NaN.
In the first round the substitute has the stripe of one lab only. That piece shows no deviation, so the node fetches no reference stripe.
In the second round the piece repeats, and the node fetches the other labs' pieces, but has no earlier ones. `computeStripeReference` counts their NaN as 0.

**Fix.** In a stripe's reference, a piece without an earlier one counts as a repetition. So does a piece whose earlier ones are over 3 rounds older than another lab's, which caused the same refusal.
In the first four rounds of the tester's case on real processes, 3 of 3 networks lost the update before the fix, and 0 of 3 after it.

**Cost.** A substitute endorses the first replayed piece that it sees. It has then fetched the other labs' pieces, and refuses the following ones. The checks for exact replays of an update are unchanged.

**Tests.** `TestSubstituteHolderEndorsesASharedRepetitionInItsSecondRound`, `TestSubstituteHolderEndorsesASharedRepetitionWithOutdatedPiecesOfOtherLabs` and `TestSubstituteHolderRefusesARepetitionOfOneLabFromItsThirdRoundOn`.
