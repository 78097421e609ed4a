# `jinhollow train` retried on a dead HTTP/2 connection

Status: fixed

- **Found by:** a model-run tester of the clients.
- **How it showed:** The connection to a reverse proxy went silent once, and all 29 following rounds were `missing`.
- **Cause:** A timeout only resets the stream of an HTTP/2 request, so each retry used the same connection.
- **Fix:** The API client uses only HTTP/1.1, where a timeout closes the connection.
- **Cost and limits:** A proxy must accept HTTP/1.1, as it must for the Python client.
- **Test:** `TestRetryAfterCancellationUsesNewConnection` in `internal/api`.
