# A failed `init` could delete the data directory of a concurrent `init`

Status: fixed

**Found by** a model-run reviewer of the fix for [a failed `init`](bug-failed-init-blocks-retry.md).

**Symptom.** Of two `init` commands for one directory, one failed and removed `data`, which the other had created.

**Cause.** Both passed the check for existing files, and the cleanup counted `data` as created by its own command.

**Fix.** `init` creates `data` with one `mkdir`, and removes nothing if that fails. The other files were created exclusively already.

**Test.** `TestInitKeepsADataDirectoryThatAppearsAfterItsCheck` fails without the fix.
