# On saturated hosts, updates that are published just before the deadline are missing

Status: fixed for labs that follow the advice; a header that leaves its host after the deadline cannot count

**Found by** a model-run test of [150 real processes](../every-adversary.md#150-real-processes).

**Symptom.** Without a fault, 12 of 150 updates that were published up to 4.5 s before the deadline were `missing`.

**Cause.** The margins allow about 3 s for a header to spread. On saturated CPUs that takes many times as long, and the saturation begins only when the labs publish.

**Attempts.** With the [rules for saturated CPUs](bug-saturated-cpus-empty-a-round.md), 150 nodes on 5 cores that published 3 s before the deadline lost no update, in one run. 210 nodes that published later still did.
A deadline event that waits under load was not built, because it would let late updates count.

In two runs of two rounds with 168 nodes on 4 cores, 46 signed updates were `missing`. All were signed less than 2.2 s before the median deadline, or after it, and none got a 202.
Labs that followed the advice did lose updates, and the advice [now covers the lag of earlier rounds](bug-advice-ignored-saturated-cpus.md).
With that fix 8 and 6 of the 83 labs that ignored the advice were still `missing`. A lab is also exposed while its node has measured no lag.

In the simulator, with 44 labs at `cpu_speed = 0.002` that publish from 4 s before the deadline, 73 of seeds 1 to 124 lost timely updates as `missing`: 1 to 4 updates in each of 101 of the 496 rounds.

One of three runs of `scale/150-one-machine` at ffbfa74 lost one timely update as `missing`, and took 37.9 s. Its virtual CPUs waited 745 s for the host,
against at most 270 s in the other runs and three of dfec6be, which all passed. The loss was not traced.

**Partial fix.** In simulated traces, a busy event loop often handled the header in its first batch after the deadline, and marked the deadline before that batch's inputs.
It now marks it after them, if the batch starts within 20 times its lag and at most 200 ms. That is within the 0.25 s by which promise 4 lets a late update count.
On seeds 1 to 40, the `missing` updates fell from 38 of 5,002 to 4 of 5,212, all in a first round. None had got a 202, before or after. It was not run on real processes.

Near the deadline a header is now also [pushed over two hops, without waiting for a tick](bug-floods-on-saturated-cores.md#partial-fix).

A lab whose update was `missing` or `rejected` now doubles its lead for 8 rounds. That replaces the lead for the peak lag. With 43 labs that follow the advice at `cpu_speed = 0.002`, both rules lost none of 516 updates on three seeds.
At 0.001, below the resource floor, both lose updates.

## Fix

A header that takes long cannot be told from a late one, so only a later deadline saves it. A full node whose lag exceeds 30 ms postpones its deadline by 150 times the excess, up to a fifth of the grace period.
It accepts its own lab's update until then: on real processes, most of the delay preceded the signature. The postponement follows the lag, so it ends early once the network has drained.

**Cost.** On saturated CPUs a late update can count for up to 9 s longer, and a round with an absent lab takes that much longer. No key is revealed before the closing, so a late lab learns nothing from the wait.
The history checker still measures the 60 s and the timely updates from the timer.

**Limit.** The deadline events of f+1 nodes end the wait, so it does not help a lab whose host alone is saturated. That lab doubles its lead. On real processes, the deadlines moved by 2 to 5 s in the median;
with about 50 nodes per core, one of 75 labs still missed one.

**The first round had no margin.** The publishes cause the lag, so its average was still rising at the deadline, at 17 to 29 ms. And the limit of a fifth of the grace period is 2.25 s at a period of 30 s, although
the CPU's delay does not shrink with the period. The postponement now starts at 10 ms and reaches half of the grace period, up to 9 s. Of the seeds of the test below, 2 of 60 lost an update before, 6 of 120 with the
earlier start alone, 2 of 120 with the higher limit alone, and 0 of 120 with both (`TestFirstSaturatedRoundLosesNoTimelyUpdate`).

**Open.** In [22 rounds of 150 real nodes](bug-floods-on-saturated-cores.md#lost-updates-and-flooders-below-the-budget), 1 of 2,418 honest updates was `missing`, in a first round without a flood. Those labs publish as late as 1.5 s before
the deadline, whatever the advice. That loss was not traced. The node may not have measured a lag yet.

**Tests.** `TestSaturatedSeedsLoseNoTimelyUpdate` simulates seeds 1 to 12, and failed before. `TestHeaderThatABusyEventLoopHasQueuedPrecedesTheDeadline` and `TestUndeliveredUpdateDoublesTheLeadUpToHalfAPeriod` cover the earlier changes.
`TestUpdatesNearTheDeadlineAreTimelyOnSaturatedHosts` has 42 real nodes per core, runs on request, and passes.

## On separate machines

600 real nodes at true size lost one update in each of two rounds. Both labs ignored the advice, on hosts that lacked CPU time. One signed its header 1.15 s before the median deadline, after about 1.5 s of encoding, and the other 0.12 s before it.

In the simulator, a slow host's header took 1.05 to 1.15 s to its first neighbour, and about 0.15 s from there to f+1 nodes. It waited for the next tick, which first verifies the backlog.
It now leaves in the step that signs its event (`TestOwnHeaderLeavesBeforeTheBacklogIsVerified`). The gain was not measured, and the real losses were not traced to that wait.

**Rejected:** counting a header until the closing. Keys are revealed once a quorum has signed its deadline events, so only those events can prove that a header is older.

## One slow host

**The limit.** A lab with `cpu_speed = 0.002` and fsyncs of 300 ms publishes 0.9 s before the deadline, against its advice. Its header is durable 0.2 s after the other nodes' median deadline, and leaves one fsync later.
Compare a run in which that lab has a fast host, and publishes 0.5 s after the deadline. The other nodes receive the same header at the same time, and promise 4 forbids them to count it.
No rule can therefore count the first one, unless a single node may postpone the deadline, which any faulty one would then do in every round.
`TestSaturatedHostLosesOnlyAnUpdateThatItSignsAfterTheDeadline` replaces the expected failure. So only the advice can protect such a lab.

The same holds for a header that is signed in time, but that the deadline events of at most f nodes see. In the other run those nodes are faulty, and the lab publishes late and passes the header through them.
The argument thus fixes the verdict for a given arrival time, and says nothing about the delay before the arrival. The two [real losses](#on-separate-machines) above were signed 1.15 and 0.12 s before the median deadline,
and that of the 150 nodes has no trace. None is shown to be unavoidable: a shorter encoding or a faster first hop might have saved them.

**The advice did not.** It left a constant 2 s to store an update, which takes three fsyncs in sequence. A full node whose fsyncs alone took 1 s, the supported floor, lost its advised update in round 1.
It doubled its lead for eight rounds, and lost the update of round 10. The bundled trainers subtract the duration of their last request, but only from their second round on.

**Fix.** A node times the creation of each round's WAL, and adds five fsyncs to the lead, less the 1 s that the margin already has for them. That changes nothing up to 200 ms per fsync.
Twelve simulated rounds of a period of 1 minute, one seed, in which only one lab's host is slow:

| `cpu_speed`; fsync | Lost by a light node: before; after | By a full node: before; after |
|---|---|---|
| 0.002; 300 ms | 0; 0 | 0; 0 |
| 1; 1 s | 0; 0 | 2; 0 |
| 1; 3 s | From round 1 on; 0 | From round 1 on; still `rejected` |
| 0.002; 1 s | 0; 0 | From round 1 on; still `rejected` from round 2 on |

The last two full nodes have timely headers now, and [reveal their keys late](bug-slow-host-reveals-its-key-late.md). Among 7 real nodes with a period of 30 s, a full node with fsyncs of 1 s was `missing` in round 1 before the fix, and not after it, in one run each.
`TestAdvisedLabWhoseHostAloneIsSlowLosesNoUpdate` failed before.

**One fsync less.** A full node synced its header, and then the event that carries it, in the same WAL. They now share one fsync, which precedes all gossip output and the 202 also if no event is due.
So the header leaves two fsyncs after the update has arrived, instead of three. The tests are `TestHeaderAndItsEventShareOneFsync` and `TestHeaderWhoseFsyncFailsReachesNoPeer`.
