# Waiting for an update while it is arriving

**Problem.** Release 0.4.0 [guessed](giving-up.md) from rates, shares and possible restarts whether an update would still come, and made the guess final. Each wrong guess
lost an update, and each fix added a timeout. The rules had 750 lines and 14 fields per update, and six open bugs concerned them.

**Decision.** [One rule](../docs/internals/protocol.md#waiting-for-updates) in package `straggler`, with a `straggler_timeout` of 3 s. The alternative, which waits the whole grace period
for every lab, is the same code with 45 s.

## 3 s against 45 s

`scripts/measure-waiting.py` simulates 40M parameters, with 5% of the light nodes offline and 4% of the full nodes down. Each row is one seed. The cells have the sync time
(p99, in seconds) of three consecutive rounds. The runs with 600 labs and those with 150 full nodes precede the [upload window](upload-window.md).

| Labs; full nodes | Case | 3 s | 45 s | Honest updates accepted, 3 s; 45 s |
|---|---|---|---|---|
| 600; 45 | Ordinary day: three labs withhold, six cheat | 30.0, 29.8, 28.9 | 52.5, 27.6, 27.6 | 1,683; 1,683 |
| | 3% of the labs die per round, at any time | 28.0, 27.3, 27.8 | 52.5, 52.4, 31.5 | 1,647; 1,657 |
| 200; 150 | Ordinary day | 10.8, 10.8, 8.3 | 51.0, 9.2, 8.3 | 546; 546 |
| | 3% of the labs die per round, at any time | 9.7, 10.3, 8.4 | 9.6, 28.9, 8.4 | 550; 553 |
| 200; 45 | 3% die within 3 s of their publish | 10.3, 10.2, 10.2 | 51.1, 51.1, 51.2 | 542; 555 |
| | Three labs send only a header | 10.9, 10.8, 9.7 | 51.1, 10.1, 9.9 | 561; 561 |
| | Three send one chunk | 10.9, 12.3, 9.9 | 51.2, 10.0, 9.9 | 561; 561 |
| | Three send no key | 10.2, 10.2, 9.7 | 51.3, 10.0, 10.3 | 561; 561 |
| | Three drip | 46.5, 9.9, 8.4 | 46.5, 10.0, 8.4 | 561; 561 |

Half of the dying labs are back after 20 s, and half after a period. No run lost the update of a connected honest lab. In the row of deaths after the publish, the report
has one failure under both timeouts: one chosen lab was offline, so its fault never acted.

**3 s is the default.** Under churn, 45 s saves 0.6% of the updates, or 2.4% if every death falls into an upload. With 600 labs it held two of three rounds for 52 s. A backoff does not help, because
other labs die in each round. Against persistent cheaters the two are equal from the third round on. Not measured: 600 full nodes, and the last five rows with 150.

## What the rule needed besides

| Question | Tried | Chosen |
|---|---|---|
| Who ends the wait | Not built: each node alone. Then f faulty cuts and one mistaken node would make all cut | A quorum of `unavailable` refusals. Neither side of a partition has one, so the quorum probe went |
| How progress at other holders is seen | Not built: a gossiped note, which would let one faulty node convince every node | A bitmap to the full neighbours. Four colluding censors then held a round for 41 s, so a neighbour with an overdue request does not count |
| A round that closes early | No stall before the deadline. One withheld key then held such a round for a whole period, the next had half a period, and a scenario seed lost an update | A timeout of 15 s until the deadline |
| An update of which the node lacks nothing | | 15 s too, since substitutes start rank by rank, or 3 s once f+1 nodes have refused it. That replaced the search for unapprovable updates |
| What counts against a lab | Any stall without an accept. On overloaded links, honest labs then got a backoff | A stall that a quorum has refused, and only the second in a row, because faulty receivers can cause one |
| When no backoff starts | If over two fifths of all labs would get one. With 26 of 30 missing, overload gave one to the other 4 | Two fifths of the timely updates |
| A drip that is accepted | | Over a quarter of the grace period starts a backoff at once, which an accept does not end. The lab could otherwise hold every other round |
| The default at a long period | A fortieth of the period without a bound. At 10 minutes, three frozen labs held the decision for 15.3 s instead of 5.9 s, and on slow links the model took 63.4 s, which broke promise 4 | At most 10 s. The 60 s of that promise do not grow with the period, and neither does a segment |
| When most labs count as idle in an early round | After `straggler_timeout`. If half of the labs had lost their keys, the audit of the others waited for them, so all were idle and the round waited for its deadline | After the 15 s at which they would stall. 48 early rounds in which f+1 nodes paused or were cut off for 13 to 35 s lost no update under it |
| When the extension for saturated CPUs ends | Once most updates are resolved. An update whose key came 15 s late was then cut while its approvals were arriving (CPUs at 1/1000 of the normal speed, seed 2) | Once most full nodes give no new verdict, [within a bound](bugs/bug-last-updates-prolong-an-overloaded-round.md) |

Two later seeds found gaps. A third of the labs dripped, which kept the audit from approving any update, so a hold that counted only while most were resolved never did.
And nodes that restarted after another had cut waited 15 s for an update that a quorum had refused.

A withheld piece first cost 7.7 s instead of under 5 s: its holders kept back their other pieces, and the substitutes' downloads of those were progress. They now endorse what they have after 1 s.

## The price

- A lab that is down for over 3 s after the closing loses its update. 0.4.0 waited 5.25 s, and longer for a resumed upload.
- A drip holds its first round for the whole grace period: 45.6 s, where 0.4.0 took under 9.8 s. The next rounds take 1.4 s.
- A faulty full node that reports progress can hold a round for the grace period if some awaited update has stalled. The lab then [gets a backoff](bugs/bug-false-progress-holds-rounds-without-a-backoff.md).
- That faulty receivers cause no backoff is tested and not proven. Every simulated scenario fails if a connected honest lab gets one.
