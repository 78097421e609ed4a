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
