# Exempt nodes as substitutes, spare pieces and the advised lead

**Problem.** On links that differ by 30%, 600 labs published 44 s early and each node fetched 5.2 GB instead of 0.8 ([the bug](bugs/bug-uneven-links-fetch-spare-pieces.md)).
On real hosts with 16 Mbit/s and a period of 60 s, a lab waited 52 to 58 s for the model, of which 31 s were its lead. Both pay for one case: f holders fail at the deadline,
their updates count, and their substitutes must endorse within the grace period. Figures are simulated with one seed unless they say otherwise.

## The load under f failures

A better estimate alone was not enough. The old one divided by the slowest capacity and gave 61 s, but the real plan also needed 42 s without the f fastest nodes, which does not fit at 3/4 of the rate.
Exempt nodes stood at the end of every order, and the thresholds allowed for all f faulty nodes among the others. So each exempt node made a mass failure more expensive.

| The busiest holder's download without the f fastest, computed | Uneven links, 88 exempt | Also 120 absent, 192 exempt |
|---|---|---|
| Exempt nodes last | 42 s | 65 s |
| Any f+1 holders, as on a fixed ring; not built | About 46 s | About 36 s |
| **Each order is a uniform sample of all nodes, from the depth that f failures need** | 27 s | 27 s |

Planning for random failures only would have given the same lead without a change of the protocol, and lost updates when the fastest fail.
Spreading the exempt nodes evenly was dropped, because such a prefix is no uniform sample, and its bound needs a convolution for each split of the faulty nodes.
The ring's own pattern of exempt positions is random, and keeps the hypergeometric bound.

Drawing primary holders in proportion to capacity would save about 2.5 s on these links, by calculation. It was not built: no simple bound was found for a weighted sample whose load is also even.

## What each change gained

| Change | Case | Before | After |
|---|---|---|---|
| Exempt substitutes, and the load from the capacities | 600 advised labs on uneven links, 30 killed and 9 cheating | 48.6 s; 5.2 GB | 11.5 s; 1.34 GB |
| With the later changes to the transfer, the vote and the attestations | The same, another seed | | 10.2 s; 1.03 GB |
| A grace period of up to 3/4 of a short period | 600 real nodes, 16 Mbit/s: publish to model, slowest 1%. Other changes came with it | 52 to 58 s | 27.5 and 28.6 s |
| Time for the aggregate and for restarted holders | [A power loss at the deadline](bugs/bug-late-holder-failure-exceeds-grace.md), 4 full nodes | 5 of 30 lost; model after 91 s | None; 57 s |
| The plan prefers stripes that were fetched in advance | The f fastest of 200 freeze, on links that need spare pieces | 36 lost | None; the cut after 42.6 s |
| A lead that overlaps the primary pieces | 110 uneven links of 4 Mbit/s | 22.9 s; 9.6 MB | 17.6 s; 5.6 MB |

With the f fastest of 600 frozen at the deadline, all 599 updates counted. The cut came after 34 s and the model after 36 s, and the median node received 3.7 GB. Another seed, before the changes to the transfer, took 37 s.

## Wrong guesses

- **Fetch only as many spare stripes as the mean load exceeds the budget.** On a drawn ring of 13 that lost 4 and 5 updates in 2 of 200 seeds. The depth varies too much there, and the plan took other stripes
  than the fetched ones. A node now fetches all candidates but those that it can defer, within two standard deviations of the depth. Only a ring of 200 then showed that the plan must know them too.
- **Half of the grace period for every recovery.** It gives 600 uneven nodes spare pieces again. The cause was restarted holders, whose share of the uplinks falls with the number of holders per stripe.
- **Events are negligible.** On the real hosts a power loss of 180 at the deadline lost no update, but the cut came only as the grace period ended. Events were 20 of 118 MB. Counting them gives that network a lead
  of 18 s and a few spare stripes. Its transfer took 15 to 18 s anyway, so the lead should cost about 3 s. **No real run has confirmed that.**
- **The shortest lead is the fastest.** After the closing, events and reserve stripes slow the busiest holders.
- **A lead as long as the transfer is free.** At 600 it took 12.5 s, in a first round: a withheld update's timeout starts only at the closing. The lead now leaves that out.

## What stands in the way

| Case | Measured | Cause |
|---|---|---|
| Uneven links | 9.1 s from the publishes to the cut | A drawn ring gives every regular node five stripes, which take 8.3 s at 715 Mbit/s. The mean capacity would carry them in under 6 s |
| Also 120 absent labs | 13.4 s and 0.96 GB, of which 12.3 s precede the cut | 192 nodes are exempt, so each stripe needs 51 copies among 408 nodes: 10.2 s at the slowest of them, computed |
| A node's first round | A lead of half a period | It assumes 1 Mbit/s until it has timed an upload |
| The round after a mass failure | A lead of up to half a period | The measured transfer cannot tell a fault from slow links until the next round |
| Pieces of a few kB | Substitutes reach about 0.7 of their rate | Frames and events. The estimate counts on 0.75, and the rest of the margin is the last fifth of the grace period |
