# Confirming a deadline without calling every node

**Problem.** A deadline falls only to the (f+1)-th smallest sample, so a node that may be late called all full nodes. A long round, or one false sample per node, made all nodes do that at once:
about 350,000 calls among 600, most with a TLS handshake. The nodes were [not current meanwhile](bugs/bug-long-round-holds-back-trainers.md).

A node needs f+1 samples only if it really is late. It mostly is not, and a few random replies show that.

| Option | Verdict |
|---|---|
| Keep the query, and exempt an overdue certificate | Leaves the other triggers, and the false sample (not built) |
| A fixed sample of 12, and all nodes if half of it contradicts | With f liars, 18% of the nodes call everybody in every round (computed) |
| Batches of 12 until a majority confirms | A late node among 600 needs 17 batches in turn (computed) |
| **A sequential test** | Below |

**The rule.** The query calls the full nodes in a random order, until the replies that confirm the deadline exceed the samples that contradict it by 12, or a quorum has replied.
Each contradiction raises the number of missing replies, so the calls in flight multiply with each round trip while the deadline is late. Once f+1 samples lower it, the same replies confirm it.
If f nodes confirm a late deadline and all others contradict it, the query ends wrongly with a probability of about 2^-12. Each further neighbour that contradicts starts it again. Up to 17 full nodes it still asks a quorum.

| Calls of a node with a correct deadline, 100 full nodes, in 3 s | Before | After |
|---|---|---|
| The deadline is an estimate | 75 | 15 |
| f nodes report that no time is left | 75 | 39 |

Neither new figure grows with the number of full nodes.

**Only the query's replies confirm.** Neighbours are close, so a site that was cut off together would confirm its own late deadline. Contradictions count from any source.
The first version dropped the spare replies of a query that had ended, but kept their contradictions, and made 68 calls in the second row.

**The advice.** Three rules were considered for a node whose query does not end. Advising to publish at once would make every trainer publish after one step, following each long round. The earliest sample would let
one faulty node do the same. The advice therefore follows the median sample, once there are 12 or the first is 1.5 s old, and only on a node that has its own reason for doubt.
The first version left the advice alone until then. A trainer that reads it only once was then 3 s late after an outage of 6 s, so it now gets half of the time.
