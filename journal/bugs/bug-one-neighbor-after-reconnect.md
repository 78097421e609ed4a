# A lab that reaches few full nodes is not current after it has lost all links

Status: specified as a limit in [the guarantees](../../docs/guarantees.md#what-is-not-promised); a fix is possible

- **Found by:** a model-run tester of the core.
- **How it showed:** A light lab reached one of four full nodes. After that link was closed for 5 s, it followed every certificate, but was not current and missed every round. Its `stall_reason` said that no full node was connected.
- **Cause:** After 3 s without a link, only a sample's replies make a node current, and up to 17 full nodes that is a quorum. Its signer also renews its registration with a sample.
  A pause of the process had the same effect.
- **Fix for short outages:** The node is also current once neighbours have confirmed three consecutive rounds as the last certified one, if it has missed no round and no certificate
  was overdue. With that history a node that never lost its link would have stayed current. The next certificate alone would not do, because a neighbour in a minority can supply
  an old one. The renewal then needs one reply. On real processes, the lab lost two rounds after an outage or a pause of 5 s, instead of all five that followed.
- **The limit:** After a missed round, an overdue certificate or a restart, the node still needs a sample. One faulty neighbour could otherwise make it current with old
  certificates, and hide a replacement that already signs with its key.
- **What remains fixable** (derived, not built): That reason predates the [certified handover](../certified-handover.md). It shows that old certificates prove nothing, but not that one neighbour can prove nothing.
  A process draws its session at random, so a decision that names it is newer than the draw, and no neighbour can forge one. It also makes that process the only signer of the next round, so a hidden replacement is harmless.
  A node could therefore register a new session through one neighbour, and be current from the decision that names it, like a node that was never interrupted. It would lose one or two rounds instead of all.
  Today it registers only once it is current. Only the resumption of an open round, and a confirmed status, need a quorum.
- **Test:** `TestNodeWithoutAQuorumIsCurrentAfterItHasReconnected`, `TestOldCertificatesOfAMinorityDoNotMakeAReconnectedNodeCurrent`, `TestRenewalNeedsOneReplyOnlyIfTheNodeHasMissedNoRound`,
  `TestReconnectedNodeDoesNotReportThatItHasNoLink`. `TestNodeThatHasMissedARoundIsCurrentOnlyOnceItReachesAQuorum` checks the limit.
