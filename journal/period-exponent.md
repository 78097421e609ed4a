# Overload lengthens the period

## Problem

If the full nodes' links need more than half a period plus the grace period, [most updates are rejected in every round](bugs/bug-transfer-exceeds-period.md). Under half of the weight, the model never moves.
The only remedy was a vote, for which a quorum of operators must be awake.

## Options

| Option | Verdict |
|---|---|
| Admit updates in a common order | It exists. It completes 10 to 16 of 30 updates where 15 are needed |
| A deadline that follows each node's measured transfer | The nodes would have to agree on a measurement, and faulty labs can slow their own uploads. The alert that rested on that measurement fired on loopback |
| Double the period if a round takes no step although half of the weight published | If few honest labs publish, faulty ones supply the rest of that half with bare headers |
| **The same, and a third of the weight is rejected** | An honest update must have been lost. `docs/internals/protocol.md` has the rule |

The state is two bytes of the decision statement, so a node that joins needs no earlier table.

## Choices within the rule

**Every further round below half doubles the period again.** Waiting for two per step would reach 4 times the period in round 5, and 8 times in round 7. Too long a period costs little, because the labs train meanwhile.

**After an overloaded round, missing labs count too.** The first rule asked for two overloaded rounds. With links of 2 Mbit/s the light nodes then got model 1 about 100 s after its certificate, missed round 2, and
never caught up, because even an empty round has an aggregate to download. The tables said `missing`, and the rounds accepted 8, 0 and 0 updates. The price is that an overloaded round, followed by an outage of half of the labs,
raises the period although the links suffice. A vote on `round_period` resets it.

**One overloaded round changes nothing,** because a partition at the closing can cause it. A network that hovers around half of the weight therefore moves the model in some rounds only, until two fail in a row.

**It stops at half of the weight.** Aiming at all updates would let a third of the labs, with one honest failure, hold the period at its maximum.

## Results

Accepted updates in the simulator, one seed, with labs that publish as advised.

| Labs; full nodes' links | Needed for a step | Without the rule | With it |
|---|---|---|---|
| 30; 3.2 Mbit/s | 15 | 16, 14, 13, 10, 11, 14 | 14, 14, 21, 21, 20, 19, 20, 16 |
| 30; 2 Mbit/s | 15 | Not run | 8, 0, 6, 26, 26, 24, 21, 21 |
| 60; 20 Mbit/s | 30 | Not run | 29, 24, 43, 48, 45, 48, 47, 44 |

With 30 labs, links of 7 Mbit/s lost no update in three rounds, and 6 Mbit/s lost 3. At 1.2 Mbit/s the rule is not reached: round 1 is decided, and no node then completes a chunk of the aggregate for a minute, with or without it.

# Version 6: the full nodes request the period

The rule above read the tables, which cannot tell overload from [an outage or a refusal](bugs/bug-period-grows-without-overload.md). It also stopped growing while up to half of the updates were lost.

| Option | Verdict |
|---|---|
| More exceptions in the table rule, such as counting only `unavailable` refusals | The table has no reasons, and a lab that is cut off is also `unavailable`. Not built |
| Each cut says "my link was busy", and the votes join | One faulty cut would raise the period. Not built |
| A report just before the cut, counted by the cuts that see it | The first cuts see no such report, and every round would get a further event. Not built |
| **The next round's deadline event carries a request** | Every cut sees a quorum of those. It costs two flag bits and one round of delay, which the old rule had too |

A cut takes the (f+1)-th greatest request, so f nodes neither raise nor lower the period against the honest ones.
A request is an absolute exponent. Otherwise the two overloaded rounds that precede the first change would double the period twice.

A node requests more only if all three hold: a timely update was lost although its key was known and its chunks were on offer; the node's request windows were full for half of a grace period;
and the measured transfer does not fit. Dripping labs inflate the measured transfer (94 s in place of 47), but fill the windows for under 1 s, because slow sources cause no backlog.
Faulty labs can fill the links with their own updates, but no longer than they would by publishing honestly. Nine of 30 that published 1 s before the deadline filled them for 14 s.

The request rests on the greatest of four samples, and not on the advice's transfer time. That decays by an eighth per round, and would need 11 rounds to fall to a quarter.

Accepted updates in the simulator, one seed, with advised publishes and a period of 2 min. The old rule's figures are those above.

| Labs; full nodes' links | Old rule | Requests | Exponent from round 3 on |
|---|---|---|---|
| 30; 2 Mbit/s | 8, 0, 6, 26, 26, 24, 21, 21 | 5, 2, then 30 in each of 12 rounds | 3 |
| 30; 3.2 Mbit/s | 14, 14, 21, 21, 20, 19, 20, 16 | 17, 12, then 30 in each of 12 | 2, then 3 for four rounds, then 2 |
| 30; 5 Mbit/s | Not run | 26, 21, then 30 in each of 12 | 1, then 2 for five rounds, then 1 |
| 30; 7 Mbit/s | Not run | 30 five times, 28, 24, then 30 in each of 7 | 1 from round 8 |
| 60; 20 Mbit/s | 29, 24, 43, 48, 45, 48, 47, 44 | 32, 30, then 60 in each of 6 | 2 |

At 1.2 Mbit/s the exponent is 3 from round 3 on (`TestPeriodGrowsOnLinksFarBelowTheNeed`).
A round that runs out of time extrapolates its transfer, so the period overshoots by one step for four rounds.

**What remains.** The two rounds before the change lose updates, and links that almost suffice can run for many rounds before the first loss. The measured transfer omits the download of the previous aggregate:
with links of 3.2 Mbit/s and only 10 labs publishing, the first round after the return to 2 min lost one of the 10.
