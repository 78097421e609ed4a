# Floods on saturated cores cost updates and time

Status: open

- **Found by:** the runs of [every adversary](every-adversary.md#150-real-processes) on 150 real processes.
- **How it shows:** 100 real full nodes ran one round on 4 cores of a busy machine, with `--scale 64` and the publish times and stripes of
  `scenarios/adversaries/network.toml`. The 33 attackers share those cores. Each figure is one run. 150 nodes on 8 cores were not run again.

| Adversary | Honest updates accepted | Slowest decision after the deadline, s | CPU seconds of a node, median |
|---|---|---|---|
| None | 94 of 100; 98 before the fixes | 26; 18 | 1.8; 1.4 |
| `repeat_messages` | 67, 63 of 67 | 60.3, 62.0 | 5.6, 5.8 |
| `fork_bomb` | 63, 57 of 67 | 43, 37 | 2.5, 2.2 |
| `frame` | 60, 66 of 67 | 37, 41 | 2.2, 2.5 |
| `event_flood` | No violation; 29 of 67 while tests shared the cores | Under 60; 69 | Not recorded; 6.6 |

- **Cause:** updates are `missing` even without an adversary, because a header takes seconds to spread. Under `repeat_messages` a node reads 99 MB of
  control messages within its neighbours' budgets, and no function dominates its profile. Under `event_flood` a quarter of the time is signature checks.
- **Attempts:** a refused neighbour's messages are now charged and ignored. Each used to close the link, so a framer caused a TLS handshake per link and
  second. The gain was not measured. The [faster repair of headers](bug-stolen-upstream-voids-202.md) does not explain the first row: in three
  alternating pairs of runs with a period of 30 s, 1 of 300 updates was `missing` with it and 2 without. Smaller budgets for redundant gossip
  [did not help](dissemination.md#what-did-not-help-against-repeat_messages) earlier.
- **Test:** `TestFloodOnSaturatedCoresBreaksNoPromise`, expected to fail. It runs on request, under `taskset` with 4 cores.
