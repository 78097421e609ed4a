# From the cut to the model

## Problem

In 0.2.0 each step waited for the previous one: decision, aggregation, attestations, results, outer step, signatures, certificate, and only
then the light nodes' download. At true size the light nodes finished 7 s after the full nodes.

## Roofline

At 40M parameters and 600 updates. CPU figures are from `go test ./internal/modelstore -bench .` on 3 cores of a busy AMD EPYC.

| Step | Limit | Measured |
|---|---|---|
| Aggregate 4 stripes, 586 MB | The kernels are a quarter of it, `pread` a third, AES-CTR a quarter and CRC-32C 9% | 0.30 s; 0.7 CPU-s |
| Outer step, SHA-256 of 320 MB, write and fsync of 20.6 MB, overlapped | About 0.16 CPU-s for the hash | 0.13 s |
| 20.6 MB to a full node; to a light node | 0.17 s; 1.65 s | |
| 555 light nodes from 45 uplinks of 1 Gbit/s | 2.04 s | |

From the cut to the decision certificate are three disseminations, about 0.8 s. So the work fits behind the vote, and overlap gains more than kernels.

## Method

`jinhollow simulate` with 600 labs at three sites, 8 cores per node, one seed and one round. Six labs publish, and the aggregation is 100 times
slower, so that it takes as long as for 600. No payload traffic competes, which flatters all rows. Cells are the p99 of the time at which nodes
hold the model, in seconds after the median decision certificate: full / light nodes.

## What each change gains

| Without | 45 full nodes | 150 | 600 |
|---|---|---|---|
| Nothing | 1.12 / 2.24 | 0.48 / 1.39 | 0.25 |
| Aggregating the table of the own cut | 1.66 / 2.75 | 1.02 / 1.97 | |
| Full nodes download before the attestations | 1.50 / 2.21 | 0.72 / 1.39 | |
| Light nodes download before the certificate | 0.68 / 3.08 | 0.44 / 2.41 | |
| Signing before the decision certificate | 1.12 / 2.24 | 0.49 / 1.39 | 0.53 |
| All four | 1.41 / 3.85 | 1.27 / 3.26 | 1.26 |

The p99 of the decision itself is 0.15, so at 600 the model costs 0.1 s.

On real processes, with 4 full nodes at 1 Gbit/s and 2 light nodes at 100 Mbit/s, 200 ms apart, true size, 30 stripes and 3 cores in all. These are the
ranges over rounds 2 and 3 of three alternating runs. They include the gain of the 4-bit aggregate, which halves the download.

| | Decision | Full nodes | Light nodes |
|---|---|---|---|
| 0.2.0 | 2.7 to 2.8 s | 4.5 to 5.0 s | 8.4 to 9.1 s |
| Overlapped | 2.7 to 2.9 s | 3.6 to 4.0 s | 4.4 to 4.7 s |

## When light nodes start

| Light nodes hear of a part | 45 | 150 |
|---|---|---|
| Once the full node has the whole aggregate; they wait for a third of their neighbours (043b6a6) | 0.69 / 2.94 | 0.48 / 2.14 |
| The same, without that wait and with each result announced as it is computed | 0.66 / 2.92 | 0.44 / 2.08 |
| Once the full node has computed its sure stripes (a65dae1) | 0.66 / 2.45 | 0.44 / 1.56 |
| **At once** | 1.30 / 2.14 | 0.47 / 1.29 |

The guess was that light nodes must not compete with the downloads on which the certificate depends. They do delay it, but the uplinks are the
bottleneck, and the slowest labs set the sync time. A light node cannot check attestations, so it trusts the first announcer for one download.

The aggregate root became the root of a list of part roots, so that whatever arrived before the certificate is kept and verified by one comparison.

## Slow and silent servers

| | 45, one slow server and two at 400 Mbit/s | 45, f slow | 150, three slow and seven at 400 Mbit/s |
|---|---|---|---|
| Timeout of 4 mean latencies | 3.17 / 3.92 | 3.68 / 7.44 | 2.89 / 3.13 |
| Timeout of 2, other nodes after 4 s | 1.70 / 3.78 | 2.97 / 7.43 | |
| Repeat to an idle announcer after a third of the timeout, other nodes after 4 s | 1.34 / 3.96 | 2.18 / 7.49 | 0.69 / 1.54 |
| That, and other nodes after 1 s | 1.34 / 3.00 | 2.18 / 6.33 | 0.69 / 1.54 |
| With at most 16 repeats in flight | 2.73 / 3.61 | 2.46 / 6.51 | |
| **With at most 32** | 2.08 / 3.63 | | |

Unbounded repeats collapsed on links of 16 Mbit/s: every request looked silent, and the round never got a model. With the bound it takes 49 s, of
which the uplinks need 39. At 6 Mbit/s, where they need 106 s, it took 157 s; and 128 s once a peer that owes a chunk is not asked again.

## An ordinary day

With 5% of 600 full nodes dead and 5% slow, the model came 2.1 s after the decision on real processes. The stand-in has 120 full nodes with 5 security bits,
12 of them dead and 15 slow, and results that take as long as at true size.

| Change | Sync time | Decision to model |
|---|---|---|
| None | 15.15 s | 2.19 s |
| Fetch further stripes at the cut, without waiting for attestations | 14.95 s | 2.00 s |
| Continue the mostly stored stripes at the cut | 14.90 s | 1.95 s |
| Complete stripes before the cut, only while nothing else is missing | 14.99 s | 1.99 s |
| Complete a stripe once a quarter of it is stored | 14.45 s | 0.45 s |
| **Once half of it is stored** | 13.92 s | 0.41 s |

Endorsements are per update, so substitutes stored only the pieces that lacked them, and one stripe had too few whole holders. With 6 dead and 6 slow nodes
no stripe fell short: 14.8 s before, 14.2 s with a quarter and 14.9 s with half. Half was chosen because a third of the labs cannot trigger it.

The first guess was the download, since it sent 5% of the chunks twice and favoured the first announcers. Repeating only while no chunk arrives, and giving each
neighbour an equal first window, cut the duplicates to 1% but delayed the median by 0.16 s, and neither moved the p99. Both were dropped.

## The tail on real processes

A trace of 4 full nodes at 1 Gbit/s and 2 light nodes, 100 ms apart, at true size on 6 cores, with BLAKE3 (`kernels.md`). The ranges cover two rounds.

| Step | Full node | Light node |
|---|---|---|
| PUT: read and encode; seal; store | 116 to 145 ms; 4 to 6; 9 to 23 | 125 to 129 ms; 2 to 3; 10 to 11 |
| From the decision to the last result | 0.21 to 0.22 s | 1.59 to 1.60 s, the limit of its link |
| Outer step, model hash and durable aggregate | 0.10 s | 0.05 s; once 0.30 s, of which 0.2 waiting for the write |
| From there to the finalized model | 0.03 to 0.05 s | 0 |

No step waits needlessly, and light nodes finish 1.3 to 1.6 s after full nodes. A light node's round costs about 1 CPU-second, a third of it in the last step. So 30 of them on 8 cores
delay each other by over 1 s, which fits the 2.5 s of the true-size run with 150 full nodes.

That run had 5.3 s from the decision to the model. The simulator spreads the aggregation over 8 cores, but those runs had `GOMAXPROCS=2`, on VMs whose speeds differ by a factor of 2.
`scale/150-ordinary-day` gives 0.7 s with 8 simulated cores, 1.6 s with 2 and 3.4 s with 1. That explains up to 3.4 s; the page faults of a first round and the other networks on the hosts were not measured.

A part of 64 has 18 tiles, so its last ones left cores idle. Two parts at a time take 73 to 86 ms instead of 85 to 99 for 4 stripes on 6 cores.

## Not built

- **Writing each result to the aggregate's file as it arrives** would hide about 0.05 s.
- **Applying before the decision** needs a second copy of the model, 320 MB, to gain at most the 0.05 s of the step.
- **Aggregating before the cut** would hide up to 0.5 s at 45 full nodes, but one cheating lab makes the work useless. It was [built later](early-attestations.md).
- **Nodes at 400 Mbit/s** finish about 1.4 s after the others in the stand-in. Stopping their fetches at the cut gained 0.1 s.
