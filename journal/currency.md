# Knowing that a node is current

## Problem

A 0.2.0 node answered from its disk before it had asked anybody. In 91 of 129 restarts its status showed a finished round as open.
`model export` wrote round 2 while the network was at round 40, and exited with 0.

## Options

| Design | Verdict |
|---|---|
| Ask a quorum for every request | Exact, but 401 handshakes for each status poll among 600 full nodes |
| Ask a quorum after every interruption | A stall or an overloaded machine makes all nodes ask at once: 240,000 handshakes at the worst moment |
| Heartbeats between neighbours | They do not reveal a minority, and cost 9,000 messages a second among 600 |
| **A quorum at the start and on request, a sample of 12 after an interruption** | Exports and restarts are exact. A running node notices a cut within a stated bound |

The figures are derived; only the last design was built.

## How long a cut-off node calls itself current

Some delay is forced. A node that is cut off, while the others certify a round, receives the same messages as one whose peers' next messages are merely in transit. If it answers without asking, it is wrong in the first execution or
never current in the second. Only a confirmed status is exact, because it waits for a quorum. That bounds the delay from below by a round trip and the interval between two questions, and by no more.

**The stated bounds are choices** (the alternatives are derived, not built):

| Bound | Comes from | Could be |
|---|---|---|
| 33 s without a neighbour | The transport's read timeout of 30 s, and 3 s without a link | A few seconds, without a further message. The node already samples a neighbour every second, and records the time of the last reply |
| 185 s in a minority, at a period of 2 minutes | The certificate timeout, which allows for the whole grace period and the vote | A few seconds after the node's deadline: a minority cannot close the round, so no closing arrives. A shorter bound needs periodic questions to a quorum |

Both would be false alarms on a slow network, and a trainer waits while its node is not current. So a shorter timeout should change what the node reports to readers, and not whether its lab may publish.

## Keeping old clients working

The 0.2.0 shell loop reads `finalized_round` once and counts up from it, so it ends with 410 after a stale answer. An error or a null
ends it at once, and a null also crashes the 0.2.0 Python client. The status therefore keeps its fields, and a plain request waits up to
3 s while a node that has just started catches up. With that, the old loop started together with a node that was 60 rounds behind, and
continued. It still ends if catch-up takes longer and the node is beyond retention; the documented loop now asks before each round.

## Conflicting histories

A node reports a valid certificate of another history, and does not halt. Halting would let the keys of any former roster stop the
network. The replies of peers with another history do not count, so a node on the smaller side is never current.

## Headers across a partition

A table holds payload hashes and no signatures, so a header and an accept are not evidence: the two headers must meet. A new kind of
evidence, a header with a certificate, would have changed every verifier. Full nodes keep 1,024 rounds of headers instead, 86 MB at 600 labs.
Only a node that adopted a decision without reaching it submits its unaccepted headers, so an ordinary round has few such calls.
