# Three tests held only for some network ids

Status: fixed

**Found by** the network id of protocol version 4. The gossip tests were then pinned to version 3, and the audit test ran until it passed.

**Cause.** The tests were wrong, and the node is unchanged.

| Test | It assumed | It now requires |
|---|---|---|
| `TestRestartSyncsAndDetectsAStaleDisk` | That node 2 has one event. It has two if it publishes its ticket before its header. The stale disk was always detected | The header, and the heights of all creators |
| `TestTreesAvoidLinksThatAreLostDuringTheRound` | That the shortest paths take a quarter of the time of the repairs. In 17 topologies they took 20 to 37% | The delay of the shortest paths: 154 ms under version 3, where the limit was 190 |
| `TestSeedAndNotArrivalOrderChoosesAmongNearIdenticalUpdates` | That each of three labs wins one of 8 draws, which fails for one id in nine | Six of 48 draws each |

**Test.** The two gossip tests run under version 3 and every later one, and the others under the newest.
