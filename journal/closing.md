# Closing a round

**Problem.** A sealed update can be read once its key is out. No header that is made after that may count, and no honest header that was published
in time may be lost.

## Which headers are timely

A header used to be timely at a node that saw it before its own deadline. When a quorum has marked its deadline, f honest nodes may not have, and
their verdicts with the f faulty ones are a majority. So only f+1 deadline events make a header timely, of which at most f remain after the closing.

That alone would lose a header that is published less than one dissemination before the deadline. The deadline event therefore follows the deadline by
1.25 s at 600 full nodes. The wait is capped at 1/16 of the period, so that short periods stay short. It vanishes when every lab has published.

## The proof for light nodes

| Option | Size at 600 full nodes | Verdict |
|---|---|---|
| Ask three uplinks | | Fails for 1 lab in 27 |
| A signed note from each full node | 27 kB, and 600 more signatures for every node | A faulty node signs the note at once and its deadline event after it has read the keys, without contradicting itself |
| The deadline events whole | About 120 kB, and 17 MB if faulty nodes pad theirs | Unbounded |
| Deadline events with a two-level hash (0.3.0) | 41 kB | A faulty node quotes a deadline event that is in no chain, and signs its real one over a copy. The two have different sequences, so they are no evidence |
| The same, revealing one dissemination after the proof | 41 kB | Prevents that only on a timely network |
| The same, with any two deadline claims as evidence | 41 kB | Only deters, and light nodes would have to return each proof |
| **Notes of f+1 nodes that have admitted the quorum** | 14 kB | One signer is honest and has checked the chains, so a second deadline event is a fork. It costs one more hop for light nodes' keys |

The notes also replace the search for a quorum of deadline events in an overloaded node's backlog, which had the same flaw. With 60 labs and 15 full nodes at round trips of 150 ms,
six simulated seeds took 30.15 s to the decision with the notes, and 30.04 s without.

## When verdicts leave

Verdicts were batched for 3.75 to 15 s, in at most 64 events. The fetch rule needs them in about 1 s. They now leave after 1 s at 600 full nodes,
or at once when the batch is complete. The limit is 96 events, and the last two thirds are spread over what remains of the grace period. A node that has
a new endorsement every 50 ms for 45 s still gets each one out within 1 s.

Recounting every changed stripe after every event took 35% of the simulator's CPU at true size. Endorsements are now counted only for
updates that have their approvals, and for the stripe that the transfer asks about.

## When the cut stops waiting

f faulty cuts turn one honest cut into everyone's. So a node whose payload links are broken, and which gives up on every update, could end the round
for all. Refusals by f+1 nodes therefore count only while at most half of the labs are unresolved.

**Wrong guess:** that a node may cut on its own timeout, since the others can still accept the update. With f nodes faulty they need nearly every honest approval, and
a node that has cut gives none. In about 1 of 2,500 simulator seeds such a lone cut left the others waiting for the whole grace period. A timeout is now a signed refusal, and the cut waits
for f+1 of those. That costs one dissemination in a round with a withholder.

An update that a few nodes refuse while f are silent gets neither a majority nor f+1 refusals, and held the round for 45 s. It now counts as disputed once too few nodes can
still approve it. A node that has been silent for 7 s is left out of that count only if a quorum has judged the update, so a slow upload never triggers it.

**Found by the simulator:** one node resolved every update with a forker's approvals and cut without giving its own. The others knew of the fork,
lacked a majority, and waited 27 s for the grace period to end. A node now treats as resolved what a cut that it follows accepts, since its own cut inherits that anyway.

**Found in 8 of 100,000 seeds:** a late update was accepted. Restarted nodes could not sign when their deadline passed, and the deadline events that they signed
later saw the late header. Such an event now descends only from events without a late header.

## Tickets

An event may carry only its creator's ticket. If it could carry any, each of 199 faulty chains could make every node verify 199 VRF proofs. Tickets
take turns by size instead of passing a threshold: a threshold that 8 of 600 pass on average leaves 0.5% of the rounds without an honest one.

## A shorter delay of the deadline event

A faulty lab can publish during the delay of 1.25 s, and the history checker had been relaxed to allow that. Its limit of 0.25 s is restored. We tried to meet it with a delay of 0.2 s.

| Run with 0.2 s | Result |
|---|---|
| Simulated ordinary day, 150 and 600 full nodes | All 561 honest updates accepted; 25.3 s instead of 25.4, and 12.4 s |
| `scenarios/faults` and `scenarios/byzantine` on real processes | All 34 pass |
| **Scaled ordinary day, 600 real full nodes on 240 cores at three sites** (876450e, seed 54) | **469 of 561 accepted,** in 23.6 s. 36 labs finished their publish too late. 56 were told 202 and then rejected, and 6 of those count as timely |

The rejected labs had published from 1.04 s before to 0.16 s after the deadline of the 201st node; the last accepted one 0.34 s before it. So a header needs 0.5 to 1.2 s on loaded hosts,
which the simulator does not show, because its event loop takes no time. The delay is 1.25 s again. That run was not repeated with it; on 600 cores the same scenario had lost nothing.

**The conflict.** A receiver cannot tell a late header from a slow one, so no delay meets both the 0.25 s and the acceptance of last-second updates on loaded hosts.
No committed scenario has a faulty lab that aims at this interval. Next: refuse own publishes from one delay before the deadline, and mark the deadline on time. That moves the loss into a clear error,
and changes what `before_deadline` means.

**Resolved** by [the round clock](round-clock.md): the deadline is the deadline event, the advice ends 1.25 s before it, and a later publish gets its answer from the table.
