# `measure-links` blamed the uplink after some postponed tests

Status: fixed

- **Found by:** a model-run tester of the fixes to the API and the client.
- **How it showed:** On symmetric links, two of three peers postponed the upload test. The command advised a faster uplink or a light node.
- **Cause:** It compared totals over different sets of peers.
- **Fix:** It gives that advice only if no peer with a measured download has an error.
- **Cost:** After a partial measurement, a slow uplink is named only when the command is repeated.
- **Test:** `TestUplinkAdviceRequiresUploadToEveryDownloadPeer`.
