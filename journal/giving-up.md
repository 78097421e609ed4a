# When a node stops waiting for an update

Protocol version 5 has replaced the timeouts and the rules on silence of this entry by [one rule](waiting-for-updates.md).

**Problem.** In 0.3.0 faulty nodes could choose whose update was lost, and faulty labs how long a round took.

| Attack on 0.3.0 | Effect |
|---|---|
| f nodes endorse all others, refuse the victims and cut; one honest audit refuses by mistake | 30 of 30 victims lost at 600 full nodes. 17% of honest updates have such a refusal |
| 22 labs malform one stripe and reveal their keys in turn | 5.2 s became 46.9 s at 150 |
| One lab malforms one piece | 5 s more at 600, until substitution had spread it to f+1 nodes |
| One lab gives its header to the nodes that have not cut | Finality 0.9 s became 1.8 s |

## Refusals from f+1 nodes

| Option | Verdict |
|---|---|
| They end the wait unless a majority approves | Fixes the reproducer. But the faulty nodes approve the other updates early, so those need only 102 honest approvals and the victim 301. It is lost if the last of those are slow. `TestFaultyNodesAndOneMistakenRefusalExcludeNoUpdate` has both cases |
| Also require that a quorum has judged it | The same, if a third of the honest nodes is slow |
| **Delete the rule** | Chosen. Only "too few can still approve or endorse" remains. It also deleted `disputed`, `abandoned`, `SetWaiting` and one timer |

The price: an update that 102 to 299 honest nodes refuse waits for undecided nodes until they have been silent for 7 s, or until the grace period ends
if faulty nodes keep emitting events. That was possible before with 102 to 199 refusals.

Silence was a second way to the same loss: a substitute has nothing to say until the substitution reaches its rank. It now counts only while nobody endorses that update.

A mistaken refusal also takes a holder from its stripes, so substitution now reaches two ranks beyond 2f+1 per refusal.

**Wrong guess:** that nothing else used the rule. A lab's own node never times out on its update, and refused nothing while that was unresolved. With
4 of 7 full nodes' labs dripping, a random seed took 24 s instead of 5.5 s. f+1 refusals now let a node refuse *other* updates, which cannot harm the refused one. Its own update never delays them: with 3 of 4, a seed took 45 s.

## Timeouts

An update that has timed out once, or has starved beyond the base upload time, never again delays the approvals or the refusal of another. That covers keys,
chunks, and whatever else a lab can deliver in turn. 20 staggered labs add 0.7 s to 3.9 s with 40 full nodes.

| Tried | Result |
|---|---|
| Wait for every upload for 5 U in a round that closes early | A dripping lab held it for 32 s instead of 9 s. The rate test stayed |
| Each node's stored share as the only measure of the rate | It is a sample of 20 chunks. Of four dripping labs one always seemed fast at most nodes: 15 s |
| The same for the refusal itself | Refusals add up over a long upload, so random seeds lost 5 Mbit/s labs in rounds that closed early. The share now counts the chunks of all neighbours. An update that has mostly arrived gets one more U, which a faulty lab can use too: it can then hold a round until 12 s after the deadline |
| Time out while a request waits at a slow server | Lost an honest update in a random seed, 0.2 s before the request would have moved. An untried offer now suspends the timeout |
| Count a chunk as progress only if its update was starving | Not built. It would shorten the wait for a withheld piece to 1 s, but also that for an honest lab's resend |

## A withheld piece

Its holders endorsed none of their other pieces of that update. Substitutes fetched those, and each arrival restarted the progress timeout. Simulated seconds that one such lab adds:

| Rule | 45 labs and full nodes, fixed ring | 200, drawn ring |
|---|---|---|
| Before | 6.1 | 4.4 |
| After 1 s without progress, a holder endorses the pieces that it has | 2.5 | 3.8 |
| Also without starving, once few updates are incomplete | | 3.6 |
| **The first, only if one of at least five pieces is missing** | 2.5 | 4.0, against a faster baseline |

The first rule let a lab choose the pieces whose median the audit takes, by sending only two poisoned ones; a review found that. With 20 Mbit/s labs and f slow, fetch-only or censoring
nodes of 31, it lost 1 of about 2,160 honest updates, the same as before.

**A drawn ring misses the goal of 1.5 s, and counting only new chunks as progress would not meet it.** Half of all nodes must refuse, and few of them hold the piece. The others first try to relay it, which is what saves an honest lab
from faulty holders. The earliest signal for that is the holders' refusals, which come with the cut of an undisturbed round. One dissemination of those, 1.2 s for the attempt and another dissemination make about 2.4 s.

## Silence while chunks arrive

A random seed lost five 5 Mbit/s labs in a round that had closed early. The holders that were waiting for their last chunks had nothing to say for 7 s, and with f faulty nodes and one
mistaken refusal that made the updates stuck. Silence no longer counts for an update of which the node has itself stored a chunk in that time, unless it has timed out.

## Malformed pieces

An update is resolved once enough holders of one stripe refuse it as `malformed`. By the threshold one of them is honest, and that reason follows from the
bytes alone. Counting every reason would also cover a withheld piece, but f adjacent nodes of a fixed ring and one timeout would then exclude an update.
One such lab now adds 0.1 s with 40 full nodes.

## Late headers

A cut's own value for a header that it does not accept was `rejected`. It is now `rejected` only if the deadline events of f+1 creators that the cut sees have
the header, and otherwise `missing`.

- **Determinism.** The cut's frontier and each chain's first deadline event follow from the cut's hash, as do their views. So the value does too, also for a forker's chain.
- **Agreement** uses only that, and that values are in the lattice. The exhaustive check of the voting rule takes the cuts' values as arbitrary inputs, so it covers the new rule.
- **Validity and exclusion of equivocators.** The conditions for `accept` and `equivocation` are unchanged. The rule only lowers `rejected` to `missing`, which is below both, so no join that had one of them changes.
- **No wave.** If no honest deadline event has the header, at most f do. Every valid cut, a faulty one included, then has `missing`: honest nodes approve only timely headers, so none can accept it.

A header that about f+1 deadline events see can still split the cuts, if a faulty node shows its deadline event to only some nodes in time.
`TestEvaluatorMatchesNaiveRulesInEveryArrivalOrder` now draws deadline events and both versions, and checks votes and agreement against the naive rule.
Versions 1 and 2 keep the old rule, because their WALs hold witnesses.
