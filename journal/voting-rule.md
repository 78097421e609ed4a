# The voting rule

## Problem

600 full nodes must agree, per lab and round, on accept or exclude, within a second or two and without vote messages.
[The protocol](../docs/internals/protocol.md#virtual-voting) states the rule. This entry says where it came from and what failed.

## Sources

- Leemon Baird, *The Swirlds Hashgraph Consensus Algorithm* (SWIRLDS-TR-2016-01) and *Hashgraph Consensus: Detailed
  Examples* (SWIRLDS-TR-2016-02). Only their abstracts and first pages were available to read.
- Amirhossein Taherpour and Xiaodong Wang, *Secure Decentralized Federated Learning via Gossip and Virtual Voting*
  (gspDAG-FL, arXiv 2607.08651). The paper itself was not available; what follows rests on a third party's summary of it.

| Idea | From | Here |
|---|---|---|
| Gossip about gossip; a node computes another's vote from what that node knew | Hashgraph | Kept |
| Witnesses, strongly seeing, supermajorities | Hashgraph | Kept, but a creator marks its witnesses, and "strongly sees" counts the witnesses that one event sees, not paths |
| A total order, consensus timestamps | Hashgraph | Dropped: a round's updates are a set |
| Full asynchrony, termination with probability one | Hashgraph | Replaced by ranks and timeouts: the promise is 60 s once the network is back |
| Payloads between neighbours only, endorsed by receivers after a private audit | gspDAG-FL | Kept |
| Finality per origin, full-node certificates | gspDAG-FL | Kept |
| Local models may differ | gspDAG-FL | Changed: the table is certified as a whole, so every node computes one model hash |

## Flaws of the first draft

The draft took an estimate from f+1 equal cuts. A review with a separate simulator (n = 4 to 10, no signatures) found the
voting core safe and ten flaws around it. Each is now a test named after it, `TestF1...` to `TestF10...`.

| Flaw | Failing runs of 100,000 | Fix |
|---|---|---|
| F1: a forker shows an endorsement to one node, whose early cut makes the others exclude a timely update | 264 | Estimates are joins, and a cut inherits the cuts that it sees |
| F2: endorsements after the cut let a late update in | 7 | No endorsement after the cut or the grace period |
| F3: two accepts tie, and map order picks one | 2 | They join to `equivocation` |
| F4: a node knows of an equivocation on a branch that it does not follow | 1,728 | The cut carries all known evidence |
| F5: one node completes the certificate and stops, and the rest lack a quorum | 204 | A certificate is adopted without the DAG |
| F6: after a power loss, an own event's ancestors are gone everywhere | by argument | The WAL holds every admitted event |
| F7: a node with a stale disk signs twice | by script | It stops signing when it meets an own event that its WAL lacks |
| F8: a cap on second branches deadlocks | 12 of 5,000 | The fetch budget is a rate ([fork floods](fork-floods.md)) |
| F9: one holder of a stripe censors an update | by argument | The threshold holds at any depth, so later holders take over |
| F10: old evidence bans a lab again | by argument | Evidence counts only for rounds after the last punishment |

## What changed during the implementation

- **Headers are seen transitively.** The draft said that an event sees the headers on the chains of its frontier, and that
  seeing an endorsement counts as seeing its header. An endorsement is a bit, so that needed a second look-up of which header
  the endorser saw. Taking the union over all ancestors is one OR per distinct parent view, and only adds knowledge that
  proves itself.
- **A deadline event carried late headers.** The first version copied every known header into it. Four nodes that were
  handed a header at their deadline then made it timely for each other, and a test accepted the late update.
- **A healed partition would have lost the smaller side's updates.** With sides of 4 and 2, the first deadline event of the
  smaller side completes the larger side's quorum. Its headers need two deadline events to be timely, so every timely header
  is resolved and the larger side cuts. The cut now waits up to 5 s for a header that can still become timely.
- **The grace period is capped at 45 s.** At 3/8 of a ten-minute period, one unresolved header would break the 60 s promise.

## Evaluation

A vote is a vector with one bit per lab in each of a few planes, computed once when its witness is admitted. The levels are a
thermometer code, so a join is an OR. Equal vectors share one allocation, so a confirm in an uncontested round counts 401
equal pointers and stops. In a contested one, a bit-sliced count per plane gives the only possible majority, and a second
count confirms it.

A naive evaluator in `internal/voting/naive_test.go` follows the text of the protocol for one lab at a time. The test builds
random DAGs with forks, stripes and changes, replays each in random orders, and compares every vote: 118,524 votes on 150
DAGs in the default run, with no difference.
