# Key shares: a stored update counts without its lab

## Problem

An update needed its lab online at the closing, only to reveal a key. That [lost 30% of the updates](bugs/bug-stored-update-needs-its-lab.md) in the brief's third failure, lost those of
[slow hosts](bugs/bug-slow-host-reveals-its-key-late.md), and kept a stopping node running for a whole period. [Delegates](reveal-delegates.md) helped only at a clean stop, and had to be trusted.

## Options

The lab splits its key among the full nodes with the threshold f+1. The designs differ in how a share reaches its node, and how the shares meet. Only the last was built; the others' figures are computed, for 600 full nodes.

| Design | Cost |
|---|---|
| The lab sends each node its share | 600 calls per lab and round, which is all-to-all traffic |
| Flood every list of encrypted shares | 17 to 24 MB per node and round |
| Holders store the list, and each node fetches its share with a Merkle proof | 350 bytes per share, two further hops, and a root in the signed header. With 199 missing keys every node calls a holder of each |
| Each piece carries the shares of ten nodes | 0.2% more payload. The shares must then be gathered from 64 groups of holders, and a proof covers a whole segment |
| **A node releases the pad of its share** | A node fetches and stores nothing, and the header stays as it is |

The share is masked with a pad that the lab and the node derive from their roster keys. Releasing the pad is as good as releasing the share to whoever has the list, and needs only the node's key.
So a node that has restarted or lost its disk can still release. The list needs no signature, because it comes from the lab over TLS, and the result verifies against the payload hash.
It commits to each pad, so false pads are dropped one by one, and no error-correcting decoding is needed.

The pad is bound to the network, the round, the lab and the recipient. It is not bound to the payload, because a lab has one seal key per round.

Pads travel as notes, so every node gets them, although only the 8 to 12 holders of a list can use them. Sending them to the holders alone would need a call from every node to every holder.

## What "stored" means

A lab cannot see the holders' copies: its neighbours announce only the first copy of each chunk. The delegates' rule waited 3 s and hoped, and a receiver that failed with the only copy lost the update.
With a stop that is early by default, that would have been a new loss. So a stopping node asks all full nodes for receipts. That is one node calling all others once per stop, like its registration at a start.

A node that keeps running needs no receipt. Its deposit is appended to the WAL without an fsync, because 600 light labs on 4 full nodes would otherwise block each event loop with 450 fsyncs per round.

The receipts need f+1 copies, and not "enough" holders as for an accept. On a drawn ring the latter needs all of the first 35, which any absent node prevents. One honest copy suffices, because the substitutes fetch from it.

## Costs

| Cost | 45 full nodes | 600 full nodes |
|---|---|---|
| A list; the 12 that a lab sends | 2.2 kB; 27 kB | 29 kB; 346 kB, or 2.2% of its upload of 16 MB |
| Lists that a full node receives, with 600 labs | 0.36 MB | 0.35 MB, or 0.04% of 0.8 GB |
| Pads that each full node receives if 199 keys are missing | 0.17 MB | 2.2 MB, or 0.3% |
| Building a list; recovering a key (measured, on a busy host) | 0.1 ms; 0.1 ms | 15 ms; 14 ms |

The bytes are computed from the sizes. Evaluating the polynomial by Horner's rule took 34 ms at 600; forward differences need only additions.
Each lab also makes 12 calls per round, mostly over new TLS connections. A round in which a key is missing for good can wait longer, because the pads leave the key a holder timeout to spread. That was not measured.

## What remains

- A lab that fails before its upload has reached f+1 holders can still lose its update.
- If a primary holder of a fixed ring is down and has no substitute yet, a stopping node gets too few receipts, and waits for the round's decision as before.
- With 12 or more faulty full nodes, all 12 holders of a list can be faulty. That has a probability below 3^-12.
