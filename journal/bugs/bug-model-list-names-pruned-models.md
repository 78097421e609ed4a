# `model list` named pruned models after a restart

Status: fixed

- **Found by:** a model-run tester of the operator's tools, as a lead.
- **How it showed:** A listed model gave 410 `pruned`.
- **Cause:** A lease can keep an aggregate without its base model. Only a variable in memory hid such aggregates.
- **Fix:** An aggregate counts only if the previous round is listed, and if retention keeps it without a lease. The variable is deleted.
- **Attempts:** The first condition alone listed leased models, so that equal nodes gave different lists, and `TestModelsSurviveTheReplacementOfEveryDisk` failed.
- **Test:** `TestListedModelsAreReadableAfterARestart`.
