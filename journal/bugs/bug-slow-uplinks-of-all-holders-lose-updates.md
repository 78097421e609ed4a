# Full nodes lose their updates when all of their uplinks are slow

Status: fixed

**Symptom.** 19 full nodes declare 50 Mbit/s and have 7 Mbit/s up. In round 2, up to 4 of 59 updates that were published as advised were `rejected`, on two of eight seeds.

**Cause.** The round ran out of time: the last updates of its order still lacked approvals at the cut. No node refused them. The lead allowed a transfer to take a quarter longer than the measured one,
plus 11 s. The first transfer took 57 s, ended before the closing, and was timed at 45 to 55 s. The second took over 80 s, because substitutes loaded the same uplinks further:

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
| A lead for 7/4 of the measured transfer | 59; 59 | 33.4; 29.5 | 130; 234 and 120; 192 |

The wrong guess was that the substitution after the closing is the whole cause. Both mechanisms exist for slow and censoring holders, and a node cannot tell those from slow sources by its own rate.

**The lead for 7/4 was not enough.** It passed eight seeds, and an unrelated change then lost two updates on another. That transfer was timed at 45 s, and the substitutes fed on each other: the nodes that took
further stripes slowed the others, and ended with five or six stripes instead of two.

| Further change; T is the measured transfer time and G the grace period | Seeds; rounds | Latest decision after the deadline, s |
|---|---|---|
| The first T includes the slowest holder's progress notes | 12; 2 | 41.3 |
| That, and a lead of `2 T - G`. **Dropped:** one slow or faulty holder would set every lab's lead for eight rounds | 12; 2 | 21.9 |
| A reserve of `min(T, G) / 2` instead | 12; 3 | 32.4, and 44.4 with a plan that relieves slow holders of more stripes |
| **That, and a transfer that ends before the closing is always timed by the own download,** where T used to decay | 8; 4 | 26.1 with that plan |

**Fix.** The lead is at least `7/4 T - G + min(T, G) / 2`. That changes nothing for a transfer of up to 20 s. Up to 36 s the transfer still ends after the deadline, so the earlier publish costs no training.

**Cost.** With a longer transfer, a round that lacks a lab waits for its deadline: up to 20 s for a transfer of 40 s at the default period. The substitutes' bytes remain, and so does their cause.
The model of these rounds follows the deadline by up to 64 s, because the uplinks are below their [floor](../../docs/guarantees.md#overload).

**Test.** `TestSlowUplinksOfAllFullNodesCostNoUpdate` failed before.
