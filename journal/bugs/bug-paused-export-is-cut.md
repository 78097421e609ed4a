# Retention cut a slow download of the current model

Status: fixed

**Found by** a model-run check of the code, and reproduced by a model-run tester.

**Symptom.** A client that paused for 12 short rounds got half of the model with status 200.

**Cause.** The reader opened its files only when the model had left memory.

**Fix.** It opens them at the start of the request.

**Test.** `TestPausedExportOutlivesRetention`.
