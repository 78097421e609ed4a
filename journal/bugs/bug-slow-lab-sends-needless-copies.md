# A slow lab sends copies that no holder needs

Status: fixed

**Found by** `TestWithholdingReceiversCostASlowLabNoUpdateAndNoBackoff`, when a new protocol version changed its random draws.

**Symptom.** A lab with 1 Mbit/s and two silent receivers among seven sent 1.70 copies of its update, and up to 2.05 with other seeds.

**Causes.** A receiver repeats a request that waits behind the slow uplink, and the lab served it again. And a new substitute asked the lab for a whole stripe, because the holders' offers come one round trip after its new interest.

**Fix.** The copy in flight answers both requests. A substitute leaves that round trip to the holders, if one of them supplies the update. The test's seed now sends 1.37 copies, and the worst of 31 seeds 1.83 (simulated).

**Distrusted neighbours.** Offering no further copy to a neighbour that f+1 nodes have reported gave 1.30 and 1.61. But if the holders' uplinks are the limit, correct holders get reported too, and they then need the labs' uplinks.
With 30 labs and 7 full nodes of 20 Mbit/s, round 1 was decided after 32 to 37 s instead of 24 to 29 s. No test noticed that.

Without that rule, one seed of `TestLyingReceiverSeeds` lost an update: reported liars took the last three chunks, and no correct holder saw progress for 3 s.
So the rule applies only to a lab that needs over a quarter of the grace period for one copy. That seed then passes, as do a second one that had failed and 1,199 others. The network of 20 Mbit/s is unchanged.

**Cost.** A substitute's request for a piece that only the lab has leaves up to 0.4 s later.

**Tests.** Those two, and `TestOnlyAFastLabOffersFurtherCopiesToADistrustedNeighbor`.
