# The round clock and the held answer

## Problem

Nodes have no common clock. In 0.3.0 a node acted on its own timer, and advised its trainer by the median of its neighbours' pushed reports.

| Case | Result in 0.3.0 | Cause |
|---|---|---|
| 10 full nodes restart in turn | The decision after 87 s, with 10 of 15 updates | Each restart began a timer of one period |
| A site is cut off for 60 s | Its light labs lose the next round too | It learned of the closing late, and its uplinks agreed on the late deadline |
| A lab publishes with "2 s left" | 202, and then a loss | The 202 was a guess, and a pushed report ages in socket buffers |
| A faulty lab publishes 1 s after the deadline | Accepted | The deadline event followed the deadline by 1.25 s |

## Options

| Option | Verdict |
|---|---|
| The median of unsigned reports sets the timer (0.2.0) | Faulty neighbours stop an honest trainer early |
| Reports only choose the advice between two own bounds (0.3.0) | The table above |
| A wall-clock time in certificates | A lab's training time would depend on its clock, and agreeing on a time costs a wave |
| Store the deadline | It means nothing after a reboot, unless the wall clock is trusted |
| **The (f+1)-th smallest answer to timed calls** | Never early, and late by one reply's delay. `docs/internals/protocol.md` has the rule |

## Results

Simulated, `scenarios/clock`, seed 1. Each cell has the slowest decision after the deadline, and the accepted updates of the worst round that should accept all.

| Scenario | Before | After |
|---|---|---|
| `rolling-restart` | 87.6 s; 10 of 15 | 4.0 s; 15 |
| `rolling-restart-fast`, 45 full nodes | 10.1 s; 50 of 59 | 1.8 s; 59 |
| `site-outage` | 16 of 19 | 19 |
| `partition-at-each-phase` | 20 of 25 | 25 |
| `frozen-uplinks` | 28.6 s | 7.2 s |

`pause-at-each-phase` passed before too. On real processes, `rolling-restart` accepted all 15 updates in each of its three rounds.

## Choices within the rule

**A node that has all headers keeps reporting its timer.** If it reported "no time left" after an early deadline event, f false samples and that one would end the
round at a node that lacks the last header. This is by argument; no run showed it.

**The tolerance is 2 D, not D.** A query costs a TLS handshake with every full node, and with round trips of 300 ms one hop more or less is about D at 4 to 45 nodes.
The tolerance stays below the advice's margin, so an undetected lateness costs no advised update.

**A node's own view of timeliness does not release the 202.** The first version answered as soon as f+1 deadline events saw the header. Faulty nodes can hide theirs from
the others, so that the table says `missing`. Waiting for the table is exact, and removed a case.

**What each condition of the immediate 202 gains,** with 20 seeds of `TestConfirmedUpdatesAreTimely` (2,680 publishes within 4 s of the deadline):

| Variant | Seeds in which a connected lab got 202 and was `missing` | 202 to a lab that was or became disconnected, and `missing` |
|---|---|---|
| No margin | 12 | |
| A margin of S alone | 0 | 4 |
| S plus the tolerance, by the own deadline alone | 0 | 18 |

The tolerance in the margin showed no gain at this size. It stays because a node can be late by that much without knowing. With 100 seeds, the full rule answered 14,224 publishes
without a false 202.

**Scenarios keep their distance to the deadline event.** At first `before_deadline` counted to the new deadline. That moved the last publishes of the ordinary day from 1.75 to 0.5 s
before the event, which shortens the sync time without any gain, and two of 600 labs were refused as late in round 1. The key now includes the time that a header needs to spread.

**Held time is not upload time.** Trainers publish earlier by twice their last request's duration. One held response would have cost the next round up to 90 s of
training, so the response has `held_seconds`.

**Frozen uplinks are polled around, not replaced.** Replacing an uplink whose sample takes 2 s would drop working links of a lab whose upload fills its queue. The poll
brings the certificate, and the existing rule then replaces the uplinks that are behind.

## Late closings and late models

An independent check and a reading found three wrong answers. Each test failed before its fix.

| Wrong answer | Cause | Fix | Test |
|---|---|---|---|
| 202 up to any time after the round had closed | The least training time counted from the node's own download of the model, so honest deadlines could differ by any amount | It counts from the model certificate. Its signers hold the model, so that was the network's deadline already | `TestLateModelConfirmsNoUpdateAfterTheDeadlineOfItsSigners` |
| A first deadline 2.7 to 3.3 s late | The node took the decision, or a closing that it read after an outage, for the closing | It queries a quorum before it is current; since the [deadline query](deadline-query.md) it advises an earlier time instead | `TestCurrentNodeNeverGivesLateAdvice` |
| `current` in phase `catching_up` | A node may be one model behind, which was meant for a round in which it takes part | Never current in that phase | `TestNodeThatFetchesTheModelOfARoundThatItNeverOpenedIsNotCurrent` |

The reports named an abstaining light node. The test showed the same for any node that is cut off for 6 s at the closing, or starts after an early one. So the rule
looks at silence, whatever its cause. These variants lost, by argument:

- **Confirm a 202 only before the earliest sample.** One false sample would hold every response until the table.
- **Not current until the round's first sample.** Every trainer would wait a round trip in every round.
- **Report no time left once a round has closed early.** Nodes that have not yet seen the closing would all query at once.

**The first version made every full node query in a round with a withheld key.** Full nodes had stopped sampling at their deadline, and such a round is silent for 3 s. They now keep sampling.

## Restarts

The key check and the confirmation already run side by side. Ten of 61 full nodes restart after a power loss, with 20 frozen and round trips of 200 ms:

| Step | Seconds from the start |
|---|---|
| Key check | 0.8 to 2.25 |
| Confirmation by a quorum | 1.6 to 2.6 |
| Registration | 2.4 to 3.2 |
| Standby ends | 2.7 to 3.4 |

The key check ended last at two of the ten, and not at the slowest. Registering during the confirmation would save about 0.6 s, but changes the argument that bounds an earlier process's signatures. It was not built.

## Spare calls

A query called exactly as many peers as it needed, and replaced a silent one after 1.5 s. With half as many calls again, a quorum of 600 with f silent takes under 1 s at round trips of 100 ms.
That alone brought seed 73 at 271 full nodes, in the simulator of 0.3.0, from 12.7 to 11.4 s between the first cut and the decision. Without faults a quorum's query makes 584 calls instead of 401.

## What still rests on a peer's word

One reply to a registration that claims to have decided the round costs a lab that has just crashed one more round, [unless a quorum contradicts it](bugs/bug-false-reply-costs-a-round.md). Requiring f+1 claims would be unsafe, because only one honest
node among the replies may have decided.

## Stopping

A clean stop of 5 s across the closing lost the update, because only the lab has the key. Waiting for the reveal alone would stop a full node in the middle of the aggregation, when its
stripes need substitutes, so `Drain` waits for the model. With a deadline beyond the timeout it stops after the upload instead: a stop at the timeout could fall on the closing.

## Deleting the prediction

The held answer, its margins and the suspicion of a partition all served to make a 202 predict that a header is timely. Each fix added a condition, and one case [could not be fixed](bugs/bug-late-deadline-after-early-closing.md).
Since 0.5.0 a 202 says only `queued`, and the deadline is an upper bound. The sections above on the 202 describe deleted code.

What remained of the clock had four booleans for doubt. They are now two named values in `roundclock`: the `Basis` of a deadline, and the node's `continuity` across rounds.

After a partition of 5 s, the first deadline of a node can again be late, also in the cases that the suspicion had covered. In ten simulated partitions, samples corrected it within 4 s, and no update was lost.
