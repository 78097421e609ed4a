# Full nodes lose their updates when all of their uplinks are slow

Status: fixed

**Symptom.** 19 full nodes declare 50 Mbit/s and have 7 Mbit/s up. In round 2, up to 4 of 59 updates that were published as advised were `rejected`, on two of eight seeds.

**Cause.** The round ran out of time: the last updates of its order still lacked approvals at the cut. No node refused them. The lead allowed a transfer to take a quarter longer than the measured one,
plus 11 s. The first transfer took 57 s, ended before the closing, and was timed at 48 to 55 s. The second took over 80 s, because substitutes loaded the same uplinks further:

- A node takes a low download rate for a slow link of its own. Here the sources were the limit, so the speeds that the nodes noted were arbitrary, and the plan moved stripes between equal nodes.
- After the closing, nodes substituted for holders that were only later in the same queue.

Round 2 of seeds 3 and 8, simulated. Each row has one change:

| Change | Accepted | Decision after the deadline, s | Median node; busiest, MB |
|---|---|---|---|
| None | 55; 57 | 44.7 on seed 3 | 136; 222 on seed 3. Round 1 has 90; 130 |
| No substitution of single pieces before a node has its own | 53; 59 | 44.7; 41.6 | 131; 222 and 130; 204 |
| Those pieces follow the last group | 56; 59 | 44.7; 41.4 | 134; 226 and 130; 220 |
| The network counts as busy while the node's own audit advances | 55; 59 | 44.7; 44.7 | 132; 223 and 143; 212 |
| No relief by noted speeds | 59; 59 | 35.2; 39.8 | 107; 135 and 141; 174 |
| Neither that relief nor the early substitution | 59; 59 | 28.4; 34.2 | 96; 129 and 130; 169 |
| **A lead for 7/4 of the measured transfer** | 59; 59 | 33.4; 29.5 | 130; 234 and 120; 192 |

The wrong guess was that the substitution after the closing is the whole cause. Both mechanisms exist for slow and censoring holders, and a node cannot tell those from slow sources by its own rate.

**Fix.** The lead is now at least `7/4 T - G` for a measured transfer time T and the grace period G. That replaces a term which began only at T = 5/4 G. It changes nothing for a transfer of up to 26 s.
Seeds 1 to 8 accept every update in three rounds, and decide at most 33.4 s after the deadline. With uplinks of 10 and 14 Mbit/s, four seeds each, the latest decision falls from 35.4 to 22.5 s and from 32.1 to 29.7 s.

**Cost.** With a transfer of 50 s, labs publish 14 s earlier. The substitutes' bytes remain. The model of these rounds is still up to 74 s after the deadline, because the uplinks are below their [floor](../../docs/guarantees.md#overload).

**Test.** `TestSlowUplinksOfAllFullNodesCostNoUpdate` failed before.
