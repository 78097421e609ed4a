# A sole surviving full node founded a successor from an old model

Status: fixed

- **Found by:** a model-run tester.
- **How it showed:** It had been down from round 3, and the others were lost in round 10. `genesis successor` took round 3 and exited with 0, while three light survivors held round 10.
- **Cause:** The [first fix](bug-successor-from-stale-model.md) waived the confirmation if no other full node survived. A node with an emptied disk could also give one.
- **Fix:** Such a survivor must pass `--round` or `--network-id`, and an emptied node's reply confirms nothing. Asking the light labs was not built: they only dial out, and serve no model.
- **Test:** `TestSoleSurvivingFullNodeMustNameTheRound`. The emptied node's case has no test of its own.
- **Cost:** One more flag for a sole survivor.
