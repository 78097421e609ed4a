# The simulator

## Problem

Real processes reach a few schedules per minute, and none of them again. The promises have to hold on all.
[The simulator](../docs/internals/simulation.md) runs the production replica under a seed.

## Choices

- **Real signatures, verified once.** Fake ones would not test the `frame` adversary. The nodes of a run share a cache of valid
  signatures, which cannot make an invalid one pass. Signing and verifying are then about a sixth of the profile, and nothing
  else stands out.
- **Adversaries wrap the production `gossip.Round`** and rewrite its output, so the same code runs in `localnet`.
- **Mutants are compiler overlays.** A build tag or a variable would leave a switch in the production source.
- **Tables are compared when they are decided**, before any signature. Two different tables would otherwise show only as a
  missing certificate.

## What it found

| Finding | How |
|---|---|
| A fork bomb stalls 250 full nodes or more | `-attack fork_bomb`; no seed of 4 to 31 nodes shows it ([fork floods](fork-floods.md)) |
| A forker censors an update by endorsing it until the takeover has ended | 4 of 3,000 seeds, after forkers were first retracted |
| Many nodes copy the same proofs and headers | Bytes per node in a seed at 300 full nodes |
| Gossip probed every pending sequence of a flooder on each delivery | 16% of the simulator's profile |

No seed broke agreement.

## Wrong guesses

- **The first `split_votes` split nothing at scale.** It revealed evidence in its own cut, which reached the honest nodes after
  theirs: at 600 full nodes the statement was identical to that of a run without it. It now reveals the evidence with its last
  endorsements, after a random delay, and 4 of 6 seeds at 100 full nodes need a second wave.
- **Large seeds were expected to cost seconds.** Every node resolves and hashes every parent of every event, which is n³ for the
  network: 82 CPU-seconds and 4 GB for one uncontested round at 600. Seven such seeds in one process, with forks, exhausted the
  machine's memory. Large plans now have one short round, and often stopped nodes in place of Byzantine ones.
- **Event floods took two thirds of the time** in 14% of the seeds. They are now drawn less often, with the short period.

## The whole replica

The simulator's own models of deadlines, takeover, catch-up and lost disks are gone ([why](replica.md)). A small seed went from 0.06 to
0.26 CPU-seconds, with a flat profile: it now has light nodes, sessions, chunks and model certificates.

- **The old model hid that a restart starts a node's timer anew.** Finality now counts from the
  (f+1)-th honest timer, and at the latest from a period and 10 s after the opening or the healing.
- **Two mutants survived 1,771 seeds, because a second mechanism masks each.** A signer that trusts an empty disk still learns of its earlier
  session from its peers. Certificates that nobody pushes or announces still arrive by polling. The packages' own tests catch both.

## Sweeps of the seeds

Cells give the finished seeds, the violations, and the longest time to the decision from the deadline and from the first cut.

| Code | Full nodes | Finished | Violations | From the deadline | From the first cut |
|---|---|---|---|---|---|
| fa82cbd to 59d49de | 4 to 31 | 100,000 | 0 | 58.3 s | 11.1 s |
| | 271 | 200 | 1 | 18.6 s | 18.6 s |
| | 600 | 30 | 0 | 20.1 s | 8.0 s |
| 5e10726 and 876450e, with a deadline delay of 0.2 s | 4 to 31 | 100,000 | 3 | 48.1 s | 14.4 s |
| | 271 | 180 | 1 | 17.8 s | 12.4 s |
| | 600 | 21 | 0 | 15.1 s | 10.1 s |

`docs/internals/simulation.md` has the partial sweep of 65fcf45. No seed broke agreement or the 60 s bound.

| Seed | Violation | State |
|---|---|---|
| 192 at 271 | A timed fork bomb: the vote took 18.6 s, and the run 43 minutes | Passes since branches are fetched before their other-parents (`fork-floods.md`) |
| 47346 | An honest light node was taken for faulty | Fixed |
| 81886 | An honest update was dropped on a wrong error code | Fixed |
| 73 at 271 | The vote takes 12.4 to 12.7 s after a power loss | Passes, in 7.2 s. Each query to a quorum waited 1.5 s before it replaced stopped peers (`round-clock.md`) |
| 79422 | The vote took 14.4 s under a timed fork bomb, with pauses of 2 to 4 s per layer; 10.8 s at 59d49de | Passes, in 9.6 s. It reproduces at 876450e; the longer deadline delay changes its timing. Caps of 3 and 2 on the repair timeout's factor gave 11.9 and 13.3 s, and were removed. |

## Scenario seeds

100,000 fault plans missed every fault that an outside review of 0.3.0 found. They run equal nodes on unlimited links for one or two rounds,
check fairness only without network faults, and have their own, smaller set of adversaries.

| Option | Result |
|---|---|
| Add links, restarts and adversaries to the plans | Not built. It changes what each seed number means, and needs a third copy of the fault and adversary wiring |
| **Draw a scenario file** | It reuses the adversaries, faults and checker of `localnet`, a new kind is drawn as soon as it is listed, and a failure is a file that both tools replay. 0.7 CPU-seconds per seed, against 0.17 |

Whether a seed can find a fault was not obvious. Each fix was reverted, and the draw was changed until the seeds noticed:

| Reverted fix | First attempt | What it needed |
|---|---|---|
| Restart, late closing, f+1 refusals, slow uplink | Found | |
| Malformed piece | Missed: it adds 1.2 to 1.5 s on a fixed ring, and the limit was 1.5 s | A limit of 1 s for faults that need no timeout; with the fix they add under 0.5 s. Drawn rings at small sizes, where it adds 4.7 s |
| Late keys | Missed: `stagger_keys` alone costs 3.8 s with or without it, because the malformed piece now resolves the update | The same labs also withhold that piece: 23.6 s against 11 to 14 s |
| Late keys, after later delivery rules | Missed again: forgetting the timeout is not enough | The key must also count as progress, as in 0.3.0, and a disputed or own update must delay refusals, which 0.3.0 did only for the own one. Seed 221 then adds 20.9 s, against 6.1 s. It adds 6.9 to 8.9 s with any two of the three edits |
| Event burst | Missed at 61 full nodes and a quarter of a core, at 50 CPU-seconds per run | 31 full nodes at 6% of a core lose 8 updates without the fix and none with it. With 10 to 16 nodes at 1 to 2% the fixed code loses updates too, so that is no model of 600 |
| Unsigned sequence | Missed in 24 runs of three mutators | See below |

**Wrong guess: more mutations find more.** A neighbour refuses a node for the rest of the round after one invalid message. The first mutator sent
single fields of every message, an announcement without its checksums is invalid, and so no link survived until the model notes: none of 480 node-rounds
delivered a note with a changed sequence. Mutating a 24th of the types delivered 3. One type per link and round delivers 14, and 2 of 142 seeds then find
the fault. The margin is thin. A mutation that is harmful only for one round trip, in one field, remains a rare draw.

**Wrong guess: a loaded network can be scaled down.** With a tenth of the model and of the links, seeds failed that pass at true size: the slowest
supported uplink of 20 Mbit/s does not scale, so every lab was ten times below it. Loaded seeds now have the true size.

**A lab adversary on a full node is not free.** With f nodes that endorse everything, a full node that endorses its own update and withholds a piece
makes f+1, and the round cannot aggregate. The seeds now count it.

## The TCP model

The times of one 15.6 MB transfer on a new connection, at 200 Mbit/s and 250 ms:

| | BBR | CUBIC | BBR, 0.1% loss | CUBIC, 0.1% loss |
|---|---|---|---|---|
| Kernel TCP | 1.5 s | 1.5 s | 1.6 s | 1.8 s |
| Model | 1.55 s | 1.55 s | 1.83 s | 1.85 s |

Nothing is fitted. An earlier transport took 3.7 s in the last case, which needed a divisor of 3 in the window's growth; it went with that transport.
A model per packet would cost 170 events for each chunk, where this one costs 3 to 30. Paths without a rate stay ideal, so the fault plans are as before.

## Cost of the simulator

The profile is flat. Of a small seed, the replicas' own code takes 70%. Across all code, allocation and collection take about 25%, signature checks 7%
(those of events are already shared), and the event heap 3%. At true size the largest function has 6%. A ballast of 192 MB saves 15% by collecting less often. Skipping the
remaining signature checks would need a hook in package `signing` for at most 7%, and was not built.

## What the scenario seeds and the adversary runs found

| Finding | How | Cause |
|---|---|---|
| 199 equivocators among 600 labs cost 197 of 401 honest updates | `third-equivocate` at 45 full nodes | Holders went on fetching updates that had evidence against them. A neighbour's chunk of the other payload counted as that neighbour's failure, which halved its window and began a backoff. Now evidence ends the fetching, and such a chunk costs nothing: 401 accepted, in 21 s instead of 50. The simulator had placed an equivocator's chunks into the receivers, so it never showed |
| An honest update was lost behind two slow servers | A scenario seed | The lab's second copy and one chunk timeout took longer than the progress timeout |
| 11 dripping labs of 35 held a round for 24 s | A scenario seed | An update without a timeout delayed the refusal of the others |
| A slow lab lost the round after a restart | 2 of 5,000 scenario seeds | The resumed upload was acknowledged at once, so its advice assumed a fast uplink. Counting only the chunks that the new process sent fixed one seed; a resumed upload now measures nothing |
