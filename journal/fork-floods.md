# Fork floods

The admission limit, the stall and the overload rules have changed since: see `resource-layer.md` and `control-plane-cost.md`.

## Problem

An event is admitted after all its ancestors. If an honest event descends from a forker's branch, every node must fetch that
branch, so no cap on second branches is possible: in the first draft's simulation a cap of 8 left 12 of 5,000 runs unfinished.
Without a cap, a **fork bomb** costs whatever the adversary signs. Half of the f Byzantine creators are **carriers** that never
fork. Each signs private branches for the other half, and references their tips from its own first branch.

Safety is not affected. The question is the 60 s bound, and memory.

## First version: a rate, and nothing else

Second branches were fetched only by hash, at a rate charged to the creator that needed them. A node stopped advancing a
forker's entry when it learned of the fork. That passed 8,000 seeds of 4 to 31 nodes, and a fork bomb at 150. It failed beyond:

| Run | Result |
|---|---|
| Simulator, 250 full nodes, `fork_bomb` | Stopped after 13 CPU-minutes at 25 GB, with 160 of the 167 cuts of a quorum admitted |
| 600 processes on 40 cores, `fork` | 66 s; 33 MB of control traffic at the median node |
| 600 processes on 40 cores, `fork_bomb` | No decision in 150 s |

The wrong guess was that fetching is the thing to limit. A carrier's neighbours admit its bomb as *first* branches, before any
proof exists, so nothing limited it there. "Stop advancing" then kept those events in the frontier of the neighbour's next
event, although by then it knew of the fork. Once one honest event descended from a bomb, every node needed that bomb, and
with 12 neighbours per carrier that was every bomb.

## Rejected: follow a carrier only once its chain has the proof

The design had this rule. The adversary puts the proof in the event after the bomb, so the rule bounds nothing, and an honest
creator that followed the other branch needs an extra event before it counts again.

## Choice: limit what honest events descend from

1. **Retract.** Just before it emits, a node drops all that it follows of known forkers, unless its own chain already sees it.
2. **Follow by cost.** An event's cost is the number of known forkers' events that it would add to the node's ancestry. Above 8,
   the node follows it only as the limit doubles: at once while more than f creators are left out, since one of them is honest,
   and otherwise with each second of stall. Cheap honest events therefore always get in before a bomb.
3. **One shared fetch rate**, of 8 requests per second among all blocked creators, which grows in the same two cases. Honest
   creators mostly need the same events, so each pays for few.
4. **Stall excludes slowness.** Each admitted witness takes `20 s / n` off the stall time. Otherwise an overloaded node
   speeds up its fetching of bombs, which overloads it further.
5. **Hints only at or after the fork.** They are 34 bytes per parent.

These landed together, so their gains are not separated. Bytes are the mean per honest node and round in the simulator, with
f adversaries and no other fault:

| Full nodes, adversary | Before | After |
|---|---|---|
| 250, none | 0.39 MB | |
| 250, `fork` | 1.03 MB | 0.78 MB |
| 250, `fork_bomb` | Did not finish | 0.70 MB |
| 600, `fork_bomb` | Stopped at 14 GB | 1.56 MB; certified 17 s after the round opened |

With 600 processes on 80 cores, which is twice the cores of the failed runs, the slowest 1% then finalized in 19.7 s under `fork`
and 11.2 s under `fork_bomb`.

## What that broke

- **Takeover stopped too early.** A forker's endorsement resolved an update, the later holders stood down, and the retraction
  left it short: 4 of 3,000 seeds rejected a timely honest update. The data plane now reopens resolved updates on a fork.
- **Everyone copied proofs and headers.** A node carries what it knows and does not see, after a delay that depends on its rank.
  When the first copies were blocked behind a bomb, all the delays ran out: events took 5.2 MB per node at 300 full nodes on a
  delayed network. Now 8 nodes per round carry each proof of forked events, and headers are copied in turns as well. The gain
  was not measured by itself.
- **Copying headers in turns was not enough, even without an adversary.** With one message in 20 delayed by up to 15 s, a copy is
  blocked like the original, and every node's turn comes. 150 headers were carried 3,978 times, and a node received 3.1 MB.
  With 8 carriers per header it is 278 times and 0.66 MB. The symptom was three seeds at 600 full nodes that ran out of memory.
- **Header events picked up carriers** in the moments before the first proof arrived. An event that only publishes its creator's
  header now has no other-parents.

## A bomb that is timed to the cuts

A node admits a bomb as first branches if it arrives before any proof, and its cut then commits everyone to it. Once `fork_bomb` pushed its
branches with the carriers' cuts, the vote of 100 simulated full nodes took 23 to 24 s and the DAG grew from 700 to 4,600 events.

1. **Quarantine.** Ordinary events that arrive faster than an honest creator emits them are gossiped, but not followed until a fork would be known.
2. **Checksums in announcements.** Quarantine assumes that time exposes a fork. It did not: neighbours with different branches of equal height
   exchange nothing, so a bomb could be planted slowly, all round long.
3. **A fetch burst of two requests per known forker,** which is what an honest event can need after the quarantine.
4. **Follow only what the quorum needs.** After 2 s of stall a carrier's neighbour followed the carrier, one witness before the honest cut that it was
   fetching arrived. The limit on following now grows three times more slowly than the rate of fetching, and a witness drops what has become unnecessary.
5. **No unrequested second branch.** A neighbour could push a whole bomb, newest event first, past the fetch budget.

| 100 full nodes, the two seeds of four in which the bomb hits the cuts | Vote, s | Events |
|---|---|---|
| Before | 23.3, 24.1 | 4,600 |
| All changes | 3.0, 3.1 | 950 |
| Without the quarantine | 10.7, 14.7 | 4,600 |
| Without the larger burst | 4.3, 5.4 | 1,050 |

**Wrong guess:** doubling the cost limit with each own witness, to guarantee that honest nodes follow each other in the end. By the second wave it let whole bombs
in, and one seed in 86,000 took 12.7 s. The limit now stays at the honest cost for three waves.

**Wrong guess:** counting no stall in the first half of the grace period. In 5 of 100,000 seeds a bomb kept honest verdicts out for all that time. A stall
now starts 3 s after the closing, and admitted verdicts count as progress.

**Rejected:** not following events with an empty body. It would defeat this adversary, and none that adds an empty verdict.

## What remains

An honest event can descend from about four events of each forker that is still unknown. An adversary that shows every honest node other branches, at the moment of
the cuts, can therefore still force about `4 f (n - f)` events on everyone. A network that delays the proofs for longer than the quarantine allows more. The 60 s bound
is not proven against either. Only a reliable broadcast of each event would exclude them.

## Floods on an overloaded network

A stall raises the rate of fetching and the cost up to which events are followed. But overload stalls a round too, and the allowance of events grew with the time that it took.
One run each of the `600-` scenarios at a smaller size, on tmpfs with `GOMAXPROCS=1`; finality is the p99 and CPU time the median, in the attacked round:

| Scenario, nodes, cores | Before | After |
|---|---|---|
| `event-flood`, 300, 8 | Fails: 86 s, 4.1 CPU-s, 41,443 events, 4 updates lost | 8.5 s, 1.5 CPU-s, 9,477 events, with a first form of change 3 |
| `fork-bomb`, 300, 8 | 20.9 s, 1.4 CPU-s | 8.8 s, 1.1 CPU-s, likewise |
| `event-flood`, 420, 9 | | 12.1 s, 1.4 CPU-s; 10.8 s without the attack |
| `fork-bomb`, 420, 9 | | 14.6 s, 1.1 CPU-s; 11.5 s without the attack |

1. Creators that are a burst ahead share the admission rate of 8. Colluders can still cite each other's newest events, which exempts those.
2. Blocked creators share two fetch bursts, instead of one each.
3. A stall counts only up to the node's **headroom**, which late scans reduce.
4. An overloaded node follows a bomb 14 doublings later.

**Wrong guess:** that limiting the fetches is enough. Three runs of `fork-bomb` at 420 nodes got no decision, one to five cuts short of a quorum. A few nodes had fetched a whole bomb
while the round waited for its deadline. With nothing pending they ran no scans, so they measured no overload, and were free to follow it. The run passed once scans went on in a round with a forker.

Release 0.2.0 is still cheaper without a flood. With 150 nodes on 3 cores its first round takes 0.23 CPU-s per node, against 0.76 to 0.85 before these changes.

## Bombs that honest nodes have followed

In seed 192 at 271 full nodes, 197 nodes lose power during the vote. The DAG grew to 34,255 events, and the vote took 18.6 s, above the bound of 12.
`BenchmarkBombCatchUp` in package `gossip` isolates what a returning node must do, with 45 bombs:

| Version | Simulated seconds | Copies of each event |
|---|---|---|
| Before | Over 60 | 2.7 |
| Branches are fetched downwards before any other-parent, and replies do not count as resent items | 19.0 | 1.01 |
| Creators that wait for a blocked one count as evidence of an honest need | 15.7 | 1.00 |
| About 4,000 requests per second instead of 1,000 | 7.2 | 1.01 |

That seed spent 44% of its CPU time in scans, mostly on looking up each edge by hash. Edges are now pointers, and the interval between scans grows with the number of pending events.
These figures do not show that the seed itself passes.

## Three seeds in 100,000 beyond 12 s

| Seed | Cause | Vote before, s | After |
|---|---|---|---|
| 52520, 79422 | Delays hid the forks until the vote, and the bombs were fetched slowly. The fetch rate was not the limit. Traced in 52520 only | 12.1, 14.0 | 7.4, 5.9 |
| 36266 | A few nodes had cut. The others waited for the approvals of five faulty creators, whose events without verdicts kept ending the silence | 14.6 | 7.6 |

1. **Retries went to arbitrary neighbours**, of which few hold a second branch: one request was sent to eight in sequence. Two of three retries now go to those that announce the waiting event.
2. **A branch below the known proof came one event per round trip**, because the proof was taken for the earliest fork.
3. **Only verdicts and the ends of grace steps count as activity.**

`delayed_fork_bomb` concentrates the first kind. These are the votes of 200 seeds of 16, 19 and 22 full nodes, in seconds. The gains of changes 1 and 2 were not separated.

| Version | Mean | p90 | Longest | Above 12 |
|---|---|---|---|---|
| Before | 5.4 | 9.0 | 17.2 | 9 |
| Change 3, and almost no backoff between retries (42 seeds) | 4.9 | 8.4 | 12.5 | 1 |
| **Changes 1 to 3** | 4.2 | 6.5 | 8.1 | 0 |
| Those, and almost no backoff | 4.0 | 6.3 | 8.2 | 0 |

**Wrong guess:** the backoff. Without it seed 52520 passed, at 11.9 s, and a parent that does not exist cost 61 requests. It stays.

**What remains.** The parent hashes of a forker's chain are requested one event per round trip.

## One honest cut on a timeout

Faulty creators could withhold their verdict on an update that the honest nodes disagree about, let one honest node find them silent and cut, and then emit some other verdict every few seconds.
The others waited until the grace period ended. In the plan `lone_silence_timeout` the vote took 30 s.

| Option | Verdict |
|---|---|
| End the wait 7 s after any cut | One faulty cut would reject an update whose honest approvers are slow |
| A shorter timeout after a cut, applied to past silences | Works only if the nodes saw the same silence, and not after a partition |
| **A timeout signs a refusal, and a node cuts once half have refused, cut or forked** | A cut then rests only on its ancestors. It costs one dissemination after the 7 s |

The attack still delays the round until the grace period ends, which the 60 s bound covers. What changes is that no honest node stops giving verdicts on its own.

## The seeds without a verdict

Each of these finished once, soon after the changes below, and was not repeated on the final code.

Seeds 66, 157 and 192 at 271 full nodes are timed fork bombs with pauses or power losses at the cuts. While honest nodes are away, the others lack a quorum and follow the carriers, as they must.
Every node then fetches up to all 45 bombs: 34,000 events, which is what the adversary signed, and 30 to 80 MB. That is bounded and small for one node, but the simulator held it 271 times.

| In the heap | Change |
|---|---|
| Each node's parsed copy of each envelope, with 1.5 kB of hints | The nodes of a simulation share them |
| WAL records, 45% in seed 192 | One copy of each |
| A map of pointers to the hinted parents | Indexes in the event |

Seed 66 had exceeded 14 GB after three minutes. The three now finish in 8 to 13 minutes and at most 13.5 GB, without a violation.

Seed 30 at 600 has no bomb. It delays one message in 20 by up to 15 s for three minutes, so verdicts trickle into 39 events per creator, and each is repaired several times while its first copy waits:
55 MB at the busiest node. It passes after 29 minutes and 20 GB, with a vote of 3.0 s.
**Wrong guess:** copies of evidence. Limiting those to 8 carriers changed no event.
