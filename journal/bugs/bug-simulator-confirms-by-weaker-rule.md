# The simulator confirmed updates by a weaker rule than the API

Status: fixed

- **Found by:** a model-run reviewer, by reading.
- **How it showed:** After a late model, `GetPublicationOutcome` confirmed an update at once, while the API held the 202 for [evidence](bug-202-after-earliest-honest-deadline.md).
  So the simulator did not test the answers that trainers get.
- **Cause:** The rule with evidence was added as a second flag, which only the API's snapshot read.
- **Fix:** `confirmHeader` sets one flag by that rule, and both read it through `getConfirmedRound`.
- **Cost:** None for trainers. `TestLateModelConfirmsNoUpdateAfterTheDeadlineOfItsSigners` expected an immediate confirmation after a late model, which only the weaker rule gave.
  It now expects none before `HeaderFeedback`, and one within 100 ms after it.
- **Test:** `TestOutcomeAndSnapshotWaitForTheSameEvidence`. `TestConfirmedUpdatesAreTimely` now runs the API's rule.
