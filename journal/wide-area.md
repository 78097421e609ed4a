# Confirming on separate machines

One machine hides real links, disks and power loss, and from 600 processes on it measures its own CPU. The runs of
[Three sites](measurements-0.2.0.md#three-sites) were made twice: at 1c0bb1a, and at ebc5e79 after a fix of the gossip tick.

| Finality p99 per round, s | 1c0bb1a | ebc5e79 |
|---|---|---|
| 600 labs | 2.24, 1.94, 1.85, 1.83 | 1.97, 1.82, 1.91, 1.75 |
| 1,000 labs | 2.17, 2.04, 1.97, 1.96 | 2.23, 2.20, 1.93, 2.07 |

- **Wrong guess:** the tick fix nearly halved simulated finality at 100 nodes, so it should have brought 1,000 labs under 2 s. It changed nothing
  beyond the spread between runs, which had different seeds and hosts. Finality is three disseminations (cut, confirm, signature) along trees that ignore
  latency, so each probably crosses between sites several times. Trees that prefer near neighbours are the next thing to try.
- **Wrong guess:** the same fix should have brought the forced event rate under twice the unforced finality. The ratio went from 2.2 to between 2.9 and 4.3. The
  hosts were up to 89% busy and differed between the runs, so the cause is not established.
- **A fault that was timed badly:** the first power loss came in the middle of round 2's publishes, when nothing of that round had been reported. The
  second run waited for a node to record its decision, and cut the power before the model was certified.
- **A pass that did not hold:** `sync/censor` passed after a fix and a change of seed. With its seed restored it [still fails](stripes.md).

The wide-area links were uneven but not scaled down with the updates. Control traffic does not shrink with the model, so on links of 1/64 the
rate it would have set the finality.
