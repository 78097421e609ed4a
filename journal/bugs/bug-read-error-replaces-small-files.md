# A read error replaced small files, or prevented the start

Status: fixed

**Found by** a model-run review of the storage fixes. It was not run on real processes.

**Symptom.** A temporary read error lost the charts' history, the ledger's decision times and the audit's exclusions. After an [earlier fix](bug-read-error-at-start-halts.md), a bad sector in `proposals` or `addresses` failed every start.

**Cause.** An unreadable file loaded as empty and was then overwritten, or its error was fatal.

**Fix.** Such a file is retained under another name, and merged once it is readable. If rounds have passed, only the exclusions and the labs with common data are merged from the audit's `state`; a node regains the rest.

**Cost.** A permanent bad sector leaves the retained file. Until the merge a node lacks the proposals that no peer resends.

**Tests.** `TestTemporaryReadErrorLosesNoChartHistory`, `TestTemporaryReadErrorLosesNoDecisionTime`, `TestTemporaryReadErrorAtTheStartLosesNoExclusion` and `TestNodesStartWithUnreadableProposalsAndRestoreThem` fail without the fix.
