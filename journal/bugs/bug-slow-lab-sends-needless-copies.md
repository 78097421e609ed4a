# A slow lab sends copies that no holder needs

Status: fixed

**Found by** `TestWithholdingReceiversCostASlowLabNoUpdateAndNoBackoff`, when a new protocol version changed its random draws.

**Symptom.** A lab with 1 Mbit/s and two silent receivers among seven sent 1.70 copies of its update, and up to 2.05 with other seeds.

**Causes and fixes.** Each row adds one fix, and has round 1 of the test's seed, and the largest value of 31 seeds with two rounds (simulated).

| Cause | Fix | Copies |
|---|---|---|
| | | 1.70; 2.05 |
| The lab offered further copies to a neighbour that f+1 nodes had reported | It offers none while it has another neighbour | 1.59; 1.78 |
| A receiver repeats a request that waits behind the slow uplink, and the lab served it again | The copy in flight answers both | 1.52; 1.78 |
| A new substitute asked the lab for a whole stripe, because the holders' offers come one round trip after its new interest | It leaves that round trip to the holders, if one of them supplies the update | 1.30; 1.61 |

**Cost.** A substitute's request for a piece that only the lab has leaves up to 0.4 s later.

**Test.** The same.
