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
