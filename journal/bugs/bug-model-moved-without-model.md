# The status reported `model_moved` before the model was certified

Status: fixed

- **Found by:** a model-run tester of the operator's tools, as a lead.
- **How it showed:** In a round that was decided and then stalled, `recent_rounds` and `jinhollow_model_moved` said that the model had moved, and the ledger that it had not.
- **Cause:** Both took the absence of a reason against a move for a move.
- **Fix:** `model_moved` needs the model certificate. Until then there is no `unmoved_reason` and no alert. The metric describes the last finalized round.
- **Test:** `TestRoundWithoutACertifiedModelHasNotMovedIt`.
