# A lab that reaches few full nodes is not current after it has lost all links

Status: specified as a limit in [the guarantees](../../docs/guarantees.md#what-is-not-promised)

- **Found by:** a model-run tester of the core.
- **How it showed:** A light lab reached one of four full nodes. After that link was closed for 5 s, it followed every certificate, but was not current and missed every round. Its `stall_reason` said that no full node was connected.
- **Cause:** After 3 s without a link, only a sample's replies make a node current, and up to 17 full nodes that is a quorum. Its signer also renews its registration with a sample.
  A pause of the process had the same effect.
- **Fix for short outages:** The node is also current once neighbours have confirmed three consecutive rounds as the last certified one, if it has missed no round and no certificate
  was overdue. With that history a node that never lost its link would have stayed current. The next certificate alone would not do, because a neighbour in a minority can supply
  an old one. The renewal then needs one reply. On real processes, the lab lost two rounds after an outage or a pause of 5 s, instead of all five that followed.
- **The limit:** After a missed round, an overdue certificate or a restart, the node still needs a sample. One faulty neighbour could otherwise make it current with old
  certificates, and hide a replacement that already signs with its key.
- **Test:** `TestNodeWithoutAQuorumIsCurrentAfterItHasReconnected`, `TestOldCertificatesOfAMinorityDoNotMakeAReconnectedNodeCurrent`, `TestRenewalNeedsOneReplyOnlyIfTheNodeHasMissedNoRound`,
  `TestReconnectedNodeDoesNotReportThatItHasNoLink`. `TestNodeThatHasMissedARoundIsCurrentOnlyOnceItReachesAQuorum` checks the limit.
