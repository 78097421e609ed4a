# A truncated export replaced a good file

Status: fixed

- **Found by:** a model-run tester.
- **How it showed:** Behind nginx with an HTTP/1.0 upstream, the node crashed during `model export --checkpoint`. The command exited with 0, and 1.6 of 48 MB replaced the earlier export.
- **Cause:** The response had no `Content-Length`, and no export was compared with its certificate.
- **Fix:** Every form of `model export`, and `genesis successor`, hash the download and compare it with the round's model certificate before the rename. The model hash
  covers the momentum, so an export of weights downloads the checkpoint too, and writes only its first half. Checkpoints and recipes have a `Content-Length`, and the
  successor checks its recipe's hash. The other downloads are JSON, whose prefixes do not parse. Checking only the length would have passed a flipped bit or a cached response.
- **Test:** `TestExportReplacesAFileOnlyWithTheCertifiedModel`.
- **Cost:** An export of weights transfers 8 bytes per parameter instead of 4, and every export hashes them once.
