# An outage or four rounds of refused updates make the period eight times as long

Status: fixed

**Found by** three model-run testers, on real nodes.

**Symptom.** Labs with half of the weight published and went offline, or all labs published zeros or identical values. The period doubled in each of the next three rounds, and needed 192 rounds to return.
With fragments the client then withheld its updates for a third of a cycle, which doubled the period again.

**Cause.** The period followed from the tables. They say `rejected` for an outage, a refusal and an overload alike, and `missing` counted once a round had been overloaded.

**Fix.** Under protocol version 6 [the full nodes request the period](../period-exponent.md#version-6-the-full-nodes-request-the-period) from what they measure, and the round votes on it. It costs one slot of the vote and no byte.

**Tests.** `TestOutagesRefusalsAndFaultyMembersKeepThePeriod`, `TestPeriodReturnsWithinEightRoundsOfTheOverload` and `TestPeriodIsTheVotedOneWhateverTheTable`.
The checker in `python/promises` now requires that no fault lengthens the period.
