# A lab that was added again could not start with an unreadable archive

Status: fixed

**Found by** a model-run tester of the storage fixes, on real processes.

**Symptom.** The node exited with `the data directory belongs to participant 5, but the key is that of participant 4`.

**Cause.** The check used the last readable roster, which had no participant 5 yet.

**Fix.** A number beyond that roster is accepted while the archive is behind the WAL.

**Tests.** `TestLabThatWasAddedAgainStartsWithAnUnreadableArchive` fails without the fix.
