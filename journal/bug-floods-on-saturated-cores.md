# Floods on saturated cores cost updates and time

Status: open

- **Found by:** the runs of [every adversary](every-adversary.md#150-real-processes) on 150 real processes.
- **How it shows:** 150 real full nodes ran on 8 cores of a shared machine, with `--scale 64` and the [rules for saturated CPUs](bug-saturated-cpus-empty-a-round.md).
  The scenario was `scenarios/adversaries/one-machine.toml` without its empty first round. The 49 attackers share those cores. Each figure is one run.

| Adversary | Honest updates accepted | Slowest decision after the deadline, s | CPU seconds of a node, median | Events |
|---|---|---|---|---|
| None | 150 of 150 | 8 | 1.5 | 1,122 |
| `repeat_messages` | 101 of 101 | 44 | 6.0 | 3,027 |
| `frame` | 90 of 101 | 51 | 4.1 | 4,095 |
| `event_flood`, with tests on the same cores near its end | 93 of 101 | 76 | 8.7 | 36,465 |
| `fork_bomb` | Not recorded | 90 | 7.4 | 23,792 |

- **Cause:** under `frame` all lost updates are `missing`: their [headers were late](bug-headers-late-on-saturated-hosts.md). Under `event_flood` a fifth of an honest node's
  time is signature checks. Under `fork_bomb` 30% is `Buffer.Tick`, half of it the walk over pending ancestors, and 19% is fetch replies.
- **Attempts:** a refused neighbour's messages are now charged and ignored. Each used to close the link, so a framer caused a TLS handshake per link and
  second. The gain was not measured. The [faster repair of headers](bug-stolen-upstream-voids-202.md) does not explain the missing updates: in three
  alternating pairs of runs with a period of 30 s, 1 of 300 updates was `missing` with it and 2 without. Smaller budgets for redundant gossip
  [did not help](dissemination.md#what-did-not-help-against-repeat_messages) earlier.
- **A failed attempt at `fork_bomb`,** on 4 cores, with labs that publish early, one run each. 100 full nodes decided 30 s after the deadline and lost no update. `Buffer.Tick` took 9% of an honest node's time,
  half of it in the walk, which visits a completed ancestor only once per pass. 130 full nodes had no decision after 88 s, when the run was stopped. Two changes were tried together: an interval between scans that
  grows with the lag, and a stall that counts less again above a lag of 30 ms, so that `buildStallLimit` grows later. The median cut came after 41 instead of 53 s, but the decision only after 93 s, with 16,728 events.
  Neither was kept. The vote took 51 s of that, so the next step is to find out whether honest cuts descend from the bombs. Nothing was tried against `event_flood`.
- **Test:** `TestFloodOnSaturatedCoresBreaksNoPromise`, expected to fail. It runs on request, under `taskset` with 4 cores.
