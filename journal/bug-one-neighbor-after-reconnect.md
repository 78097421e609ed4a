# A lab that reaches few full nodes is not current after it has lost all links

Status: open

- **Found by:** a model-run tester of the core.
- **How it showed:** A light lab reached one of four full nodes. After that link was closed for 5 s, it followed every certificate, but was not current and missed every round. Its `stall_reason` said that no full node was connected.
- **Cause:** After 3 s without a link, only a sample's replies make a node current, and up to 17 full nodes that is a quorum.
- **Attempts:** The reason is corrected. Taking the next certificate as the confirmation was not built: a neighbour in a minority can supply an old one, and the node would
  then call itself current for longer than the promised 185 s after it was cut off.
- **Test:** `TestReconnectedNodeDoesNotReportThatItHasNoLink`. `TestNodeWithoutAQuorumIsCurrentAfterItHasReconnected` is expected to fail.
