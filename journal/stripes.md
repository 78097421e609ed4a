# Stripes

**Problem.** A flood brings 600 updates of 15.6 MB to every full node: 9.4 GB, or 75 s at 1 Gbit/s. No tuning changes that. To
keep promise 3 against any f faulty nodes, each byte needs f+1 holders, so a third of the bytes is the floor: 25 s.

## One ring instead of one permutation per stripe

With independent orders, a node's 10 stripes have 10 unrelated sets of holders. Each needs its own mesh of degree 16, which is far over the
limit of 64 neighbours, and the load is balanced only on average. On one ring, the holders of a stripe are an arc. The load differs by at
most one stripe, and the same 16 links serve all of a node's stripes.

The price is correlation. f faulty nodes in one arc affect 19 of 30 stripes, and the nodes after the arc must then hold 19 or 20 stripes:
about 50 s of transfer. That is the worst case, and the scenarios `censor`, `slow-serve` and `wrong-results` build it.

Thirty stripes make a third a whole number. For any n of 30 or more the busiest node holds at most 11 of them (36.7%).

## No spare holders

The default depth is exactly f+1, so every node is on the critical path. One spare holder would cost 7% more bytes at n = 45 in every
round. Instead a failure costs one takeover, and the next round starts at the depth that the attestations needed. The design first called
for a depth that decays. With a node that stays down, that would pay a takeover every few rounds; taking the depth from the attestations
needs no decay, because a node that returns attests again.

## Takeover: four versions

Scaled runs: 120 labs, 45 full nodes, links such that the floor without faults is 25 s. All labs publish 30 s before the deadline, so the
grace period ends after 75 s. The first f holders of stripe 0 are faulty. One run each, on a loaded machine.

| Version | Censors: decision, honest updates lost | Median bytes received, of 41 MB | Wrong results: model held |
|---|---|---|---|
| 1. Add 1.5 times the deficit, and double every 5 s | 64 s, 0 | 86 MB | 80 s |
| 2. Add the deficit, skipping holders that gave no answer | 75 s, 1 | 87 MB | 82 s |
| 3. Also wait for a step's downloads before the next step | 72 s, 0 | 78 MB | 79 s |

The fourth version was tuned in one process, without consensus, which gave 67 s and 88 s for version 3:

| Change | Censors: all endorsed | Wrong results: aggregate held |
|---|---|---|
| The timer runs at a fifth of its speed on a busy link, instead of stopping | 60 s | |
| Of conflicting roots, complete the one whose attesters agree with known results | | 79 s |
| Size the wait by all short stripes, and drop a takeover once the result is attested | | 61 s |

Version 2 was a wrong guess. Its first step was exact, but the nodes that it left idle reached their second and third steps while the first was still
downloading, and stepped in anyway. A per-second trace of every node's stripes showed that; the totals had not.

## What the scaled runs hid

At true size, version 4 **lost 95 of 556 honest updates** to the censors. The single process had used a stand-in for the audit. The real
audit holds a verdict for up to 15 s while an earlier header's payload is missing, in order to detect copies, and the censors withhold their own
payloads. Half of the verdicts therefore came up to 15 s later, and the slowed timer added up to 25 s. That left too little of the grace period. (This is the
reading of the code; that run had no trace.)

A faster timer was not an option: without faults an update stays unresolved for 6 to 9 s after half of the nodes judged it, because the nodes
fetch in different orders. What tells a censor from a busy node is how many updates it misses, not how late one is. So every creator has a lag score,
and the holders after a lagging one adopt its stripes for all updates at once. In the single process that moved the start of the
takeover from 27 s to 12 s. At true size it lost 0 of 586, but that run had another seed. **With the original seed it still loses 25 of 586.**
The honest full nodes received 6.8 to 7.2 GB where 6.3 GB would do, and used 100 to 118 CPU-seconds on 4-core VMs, in a window of 75 s. Adoption
deepens a stripe only to the least sufficient depth, so one slow honest holder is enough to miss the end of the grace period. A longer grace period would
use up the margin of the 60-second promise. Not tried: one spare adopter per stripe, and fetching first the updates that lack the fewest endorsements.

The same rule covers a dead or slow node. An earlier rule for those, which counted a node's own takeovers, needed the slow timer to expire
first and was removed. With two half-speed full nodes at true size, the new rule left the sync time of warm rounds where it was (6.8 s before and
6.7 s after; 9.2 s and 9.3 s with a node frozen at peak traffic). A light node also moves its chunks away from a neighbour that does not confirm its header.

Still open: censors that endorse just over half of the updates stay below the lag limit, and their victims depend on the slow timer. That
case has not been measured at true size.

## Timing a shortfall

Endorsements travel in batched events, so a missing endorsement usually means nothing. The timer starts when half of the nodes have given a
verdict. Consensus sends a held verdict within 1/32 of the period once more than f others have given theirs, and the step is longer than that. In
the runs without faults the busiest node received 0.1% more than the median one.

A lab that withholds only one stripe is refused by that stripe's third of the nodes, which resolves nothing. So holders that take over refuse too, which
resolves the update one step later than a plain withholder's.

## Sampling

At n = 600 the sampled depth is 25, so a node holds one or two stripes. It stays off by default. The ring follows from the network id, so an
adversary that picks its 25 nodes after reading the genesis file can certify a wrong stripe. A fresh seed per round would not be enough by
itself, since the last signers of a certificate could grind it. `homomorphic-commitment.md` measures the alternative without that assumption.

## When stripes are the default

Stripes add the attestations and the exchange of results, about four one-way delays. At 1 Gbit/s that equals two thirds of about 64 MB, so smaller
rounds flood. This threshold is derived, not measured.

That threshold assumed 1 Gbit/s. On 10 Mbit/s links a round of 38 MB flooded, and took 2.5 times as long as with stripes. The loss is one-sided: stripes cost a fast link at most 0.4 s.
Protocol version 2 therefore stripes from 1 MB on, with as many stripes as keep a piece above 2 kB. It does not read `link_mbit`, whose default would repeat the mistake.
Simulated, that round now has its model after 17.2 s, against 57.2 s with a flood.
Takeover and sampling have since been replaced; see `fetch-rule.md`.
