# `explain ROUND` failed on a lab that was added again

Status: fixed

- **Found by:** a model-run tester of the operator's tools, as a lead.
- **How it showed:** For a round before its removal the command gave 404.
- **Cause:** The default participant was the lab's present number.
- **Fix:** If the key has had several numbers, the command takes that of the round from the ledger.
- **Test:** `TestExplainUsesTheNumberThatTheLabHadInTheRound`.
