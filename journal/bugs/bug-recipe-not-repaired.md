# A recipe that was damaged while the node ran was not replaced

Status: fixed

**Found by** a model-run tester of disk faults.

**Symptom.** `GET /v1/recipe` said for good that the recipe was being fetched.

**Cause.** Each request read the file, but only a start began a fetch.

**Fix.** The verified recipe stays in memory, and each round rewrites a damaged file.

**Test.** `TestRecipeDamagedWhileRunningIsServedAndRewritten`.
