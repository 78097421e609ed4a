# A valid document hangs the offline ledger

Status: fixed

**Found by** a model-run tester of the HTTP API and commands.

**Symptom.** With an extra transition whose amendment is empty, `ledger export --genesis` never ended. After a rollback it also took 1 GB in 5 s.

**Cause.** Such a transition made a config its own predecessor in the map of `listRollbacks`.

**Fix.** A transition that changes nothing is skipped. It has no cost.

**Test.** `TestOfflineLedgerReportsOnlyCertifiedRollbacks`, whose document of round 5 has such a transition.
