# Over HTTP/2, `jinhollow train` on a slow link lost every round

Status: fixed

- **Found by:** a model-run tester of the clients.
- **How it showed:** Behind a reverse proxy, all 5 rounds were `missing`.
- **Cause:** The HTTP/2 transport omits the cause of a cancellation, so the trainer did not record the duration of a late upload.
- **Fix:** The API client returns the cause with either transport.
- **Test:** `TestCancelledHTTP2RequestReturnsCause` in `internal/api`.
