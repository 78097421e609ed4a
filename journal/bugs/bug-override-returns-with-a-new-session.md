# `--force-signing` applies again in a later round

Status: fixed

**Found by** a review of the signer.

**Cause.** The override covered every round up to the first whose decision names the process's present session. A process that finds an own message that its disk lacks discards that session, and draws one that no decision
has named. If it had been started with `--force-signing`, however long ago, that revived the override, and it was permitted to sign a header despite the proof of a second process or a damaged WAL.

**Fix.** The override ends with the first decision that names any session of the process.

**Test.** `TestOverrideDoesNotReturnWithANewSession` failed before.
