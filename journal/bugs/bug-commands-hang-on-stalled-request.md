# One unanswered request stopped a command indefinitely

Status: fixed

- **Found by:** a model-run review of the clients' fixes.
- **How it showed:** `model list` and `model export` still waited after 200 s for a server that did not answer.
- **Cause:** The API client had no timeout.
- **Fix:** It waits 60 s plus the request's `wait` for the response header, and 60 s for each read of the body.
- **Cost and limits:** The header of a model download, a pin or an approval may take 30 minutes, because the node may first rebuild a model. A longer rebuild now fails the command.
- **Test:** `TestClientTimesOutOnlyWithoutProgress` in `internal/api`.
