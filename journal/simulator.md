# The simulator

## Problem

Real processes reach a few schedules per minute, and none of them again. The promises have to hold on all.
[The simulator](../docs/simulation.md) runs the production replica under a seed.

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

`docs/simulation.md` has the partial sweep of 65fcf45. No seed broke agreement or the 60 s bound.

| Seed | Violation | State |
|---|---|---|
| 192 at 271 | A timed fork bomb: the vote took 18.6 s, and the run 43 minutes | Passes since branches are fetched before their other-parents (`fork-floods.md`) |
| 47346 | An honest light node was taken for faulty | Fixed |
| 81886 | An honest update was dropped on a wrong error code | Fixed |
| 73 at 271 | The vote takes 12.4 to 12.7 s after a power loss | **Open.** Restarted nodes sign only after up to 6 s. From reading: each query to a quorum waits 1.5 s before it replaces stopped peers. Next: call spare peers at once |
| 79422 | The vote took 14.4 s under a timed fork bomb, with pauses of 2 to 4 s per layer; 10.8 s at 59d49de | **Open.** It reproduces at 876450e; the longer deadline delay changes its timing. Caps of 3 and 2 on the repair timeout's factor gave 11.9 and 13.3 s, and were removed. Next: the stall before a costly witness is followed |
