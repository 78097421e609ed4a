# Long holds: labs that drip in turn

**Problem.** A round [waits while an update arrives](waiting-for-updates.md). Each lab can hold two rounds for the whole grace period before its backoff starts, so labs that take turns hold every round for 45 s.

**Decision.** That stays. The best rule that was found trades an honest update for time. The commit "Limit holds after a long one, and await a restarted lab" has it, and a later one removes it.

## No rule can tell the first hold from an honest one

A lab whose uplink has dropped since its last upload, or whose trainer is late, sends the same bytes at the same times as a dripping lab. Full nodes see nothing else.
A rule that grants each lab one long hold in W rounds lets k labs hold k of W rounds. So any bound that is independent of k must sometimes refuse a lab's first long hold, and with it an honest one.
The choice is only which honest updates are exposed, and when.

## Options

| Option | Labs in turn hold a round for | Honest updates that are newly lost |
|---|---|---|
| **A backoff per lab only** | 45 s | None |
| End every hold at 3 or 6 s, and lengthen the advice to match | 3 or 6 s | Without any attacker, in every round: those of labs with under 40 or 20 Mbit/s that publish at the deadline, and of advised ones whose link has slowed about threefold (computed) |
| End every hold at a quarter of the grace period | 11 s | Without any attacker: the first two of a lab whose upload ends over 11 s after the deadline |
| That, only for 16 rounds after a long hold (built) | 11 s, and 45 s in one round of 17 | Such an update, if one of the last 16 rounds had a long hold too |
| A shorter limit in those 16 rounds | 11 s, because an attacker stays below the trigger | More |
| Let the header's age earn the hold | 45 s, because an early header costs nothing | Not built |

A quarter of the grace period was already the hold that a lab could have in every round, and the advice already allowed for it.

**Wrong guess:** that a lab which follows its advice is therefore not exposed. The advice rests on earlier uploads or on an assumed rate. In a simulation one lab drips in round 1.
In round 2 an honest lab publishes as advised, over a quarter of the assumed rate. Without the limit its update is accepted, 32 s after the deadline. With it, the update is rejected.
So one dripping lab could cost another its update, and could renew the 16 rounds at will.

Attackers can force the limit at any time, so it was tested as if it always applied, with the advice lengthened to match. At 11.25, 6 and 3 s, no honest update was lost in 200 scenario seeds,
30 of lying receivers, 30 of links that just suffice and 6 of slow holders. Those seeds have no link that slows down between rounds, and no slow lab that publishes late with a large model.
After the later changes of the transfer, 434 further seeds of those families lost none at 11.25 s.
Of the simulator's other tests, the limit of 11.25 s failed two, in which a lab publishes 20 s before the deadline, needs 26 s and restarts.

## What the limit gained

Simulated seconds from the last publish, 1 s before the deadline, to the model. Another lab drips in each of four rounds.

| Labs; full nodes | Without the limit | With it |
|---|---|---|
| 10; 4 | 45.6, 45.6, 45.6, 45.5 | 45.6, 13.5, 13.5, 13.6 |
| 20; 13, at 40M parameters | 46.2, 46.0, 46.0, 46.0 | 46.2, 13.5, 13.6, 13.7 |
| 120; 120, drawn holders | 46.5, 46.4, 46.3, 46.4 | 46.5, 15.8, 15.9, 15.8 |

## Nodes that lack nothing

On a drawn ring a lab can drip only the pieces of a few stripes, and most nodes then lack nothing and see only their neighbours' reports. Their wait for verdicts therefore counts too, beyond the 15 s in which
substitutes start. That mark must stay, because the update's own resolution resets the wait. With 200 full nodes and a lab that drips a quarter of its pieces, the rounds took 39.4, 15.8 and 16.1 s.
In the third, four labs finished 9 s apart to reset the wait.

Each long hold starts the 16 rounds again, also a limited one. Otherwise the nodes' periods could drift apart, and f faulty nodes with one honest one outside its period would prevent the quorum of refusals.

## Real processes, and a backlog

The first network, as ten processes on one machine, took 45.8, 45.8 and 45.7 s without the limit, and 46.6, 13.5 and 13.6 s with it.

The hold counts only once the node has the updates of half of the weight, so that the holders' backlog is not taken for a lab's. Where the ordinary transfer ends 11 s after the deadline (150 labs, 22 full nodes),
a limited hold ends after 21 s instead of 40 s.

## What a withholding lab costs an ordinary round

Simulated seconds from the closing to the median cut, with 150 full nodes and advised publishes. Round 1 has the first advice, so its transfer precedes the closing.

| One lab withholds | Round 1 | Round 2 | Rounds 3 and 4, in its backoff |
|---|---|---|---|
| Nothing | 0.7 | 1.8 | 2.1 |
| Its payload | 3.1 | 3.2 | 2.3 |
| Its key | 3.2 | 3.2 | 3.2 |
| One piece | 5.2 | 6.0 | 4.2 |

The first two cost only what `straggler_timeout` exceeds the transfer by. A shorter wait would lose the update of a lab that restarts at the closing, or whose fsync delays its key, so they stay.
A withheld piece adds the time in which the other nodes try to relay it.
