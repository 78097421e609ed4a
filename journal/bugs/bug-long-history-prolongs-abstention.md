# With a long history, a lost disk costs more than two rounds

Status: open

**Found by** a model-run check of 2,032 rounds on saturated cores, which lost 1 of 43,298 timely updates. The node had not acknowledged that update.

**Symptom.** A node with an empty disk needed over 5 s to fetch 2,000 rounds, registered after the deadline, and abstained in one more round.
In the simulator, a light lab with 0.25 Mbit/s needs 122 s for 400 rounds with a period of 10 s.

**Cause.** A process registers only once it is current, and becomes current only after every certificate since round 1. On a slow link a batch of 224 KiB also outlasts the request's timeout,
so the node probably fetches it from several peers. The simulated catch-up was not traced.

**Options, none built.**

| Option | Obstacle |
|---|---|
| Register during the catch-up, for the round that f+1 peers report | It saves only the last round. The key check needs the current roster, or a process that is started by mistake evicts the running one |
| Size the batches by their transfer time | It removes only the duplicates, and would slow the catch-up of a node whose replies are late for lack of CPU time |
| Verify the transitions and the newest certificate first, and fetch the rest later | This removes the cause. The archive, the holders' draw and the audit's fingerprints all assume a history without gaps |

**Tests.** `TestLostDiskCostsAtMostTwoRoundsAfterALongHistory` is expected to fail. `TestLostDiskCostsAtMostTwoRoundsAfterAShortHistory` is its control.
