# A slow round is not a stalled one

## Problem

A stall doubles the rate at which a node fetches forkers' events, and the cost up to which it follows them. On saturated cores every step of a round took long enough to count as one.
The nodes then fetched fork bombs, a few cited them, and [every node needed those](bugs/bug-floods-on-saturated-cores.md#fork_bomb-still-breaks-promise-4-on-a-slow-host).

## A deterministic reproducer

```sh
(echo 'adversary = [{kind = "fork_bomb", nodes = "f of full"}]'; head -n -4 scenarios/adversaries/one-machine.toml; printf '[[host]]\ncpu_speed = 0.006\n') > flood.toml
jinhollow simulate --scenario flood.toml --labs 60 --full-nodes 60 --rounds 1 --scale 64
```

It takes 90 s. A log of each node's stall showed that the round needed 18 s from the deadlines to the closing, and about 7 s more for the first verdicts. In that time nodes followed a bomb 24 times,
although nobody had a verdict that they could have gained by it. Their cuts then stalled the vote, in which nodes followed a bomb about 590 times.

| Seed 1 | Sync time, s | Vote, s | Events | Bombs followed before; after the cut |
|---|---|---|---|---|
| No flood | 23.2 | 3.8 | 795 | |
| Before | 69.3 | 25.0 | 5,004 | 24; 593 |
| With both changes below | 53.9 | 9.0 | 3,729 | 0; 2 |

With the flood, both versions lose the update of one lab at this speed. Seed 2 takes 51.2 s with the changes and loses none.
The simulator's lag stays 0 for much of this round: its timers run on time while input waits. Real nodes on shared cores had a lag of 35 to 110 ms throughout.

## Options

| Option | Verdict |
|---|---|
| Count the stall since the *newest* verdicts of f+1 creators | Removed earlier: f faulty creators and one honest one renew it until the cut, which loses an update |
| End that rule at five sixths of the grace period | Not built. It leaves the fetching, and the stall of the vote, as they are |
| **Before the cut, count it for following only since the *first* verdicts of f+1 creators** | That happens once, and honest creators alone cause it. It delays a needed event by at most the doublings of its cost |
| **Under overload, credit more progress** | The credit is no longer discounted by the lag, as the stall is. Verdicts count until the last step of an extended grace period. Cuts, confirms and decision signatures count after the own cut. Later waves do not, because they may fail for lack of a fetch |

The gains of the two were not measured separately. `consensus/fork_bomb_test.go` has a test for each rule, and each has a mutant.

## Real processes

150 full nodes on 8 cores, of which 49 attack, round 1 of the scenario above without `cpu_speed`. Four networks ran side by side on 32 cores, and the versions alternated. Cells give the sync times in seconds.
Bold runs broke promise 4. The later version accepted every honest update.

| Version | The CPUs waited for the host, s | `fork_bomb`, seeds 1 to 3 | Its events | `frame` |
|---|---|---|---|---|
| Before | 4 | 40.4, 44.1, 42.2 | 6,200 to 6,900 | 52.2 |
| | 25 | 55.6, **no decision**, **74.7** | 5,900 to 18,500 | **63.2** |
| | 56 | 49.4, 46.8, 45.9 | 6,300 to 7,500 | **61.7** |
| After | 2 | 37.7, 40.2, 38.8 | 4,700 to 7,000 | 50.7 |
| | 10 | 40.4, 41.2, 41.7 | 4,800 to 5,900 | 54.8 |
| | 15 | 38.5, 39.6, 39.6 | 3,800 to 5,300 | 49.8 |

**The host was busier during the earlier version's runs, so the table overstates the gain.** The quietest pair differs by 3 s. Under `frame` the changes do nothing by design, and the difference there is
mostly the host's. The later version also has the [cheaper registrations](control-plane-cost.md#registrations-and-anomalies).

## What stands in the way of 30 s

**The flooders' own CPU time.** They and the launcher used about 38% of it under `fork_bomb`, and 35% under `frame`. So a flooder takes little more than an honest node, for which a real attacker would need its own cores.
60 real nodes, of which 19 attack, one run each:

| Adversary | All on one core | The flooders on a second core |
|---|---|---|
| `fork_bomb` | 33.1 s | 22.2 s |
| `frame` | 39.0 s | 20.8 s |

**The payload.** Both adversaries remove f holders, so each honest node receives 27 to 33 MB instead of 11. Without any lack of CPU time, 150 simulated nodes take 13 s under `fork_bomb` and 22 to 25 s under `frame`, against 6 s.
On real cores the endorsements come 18 s after the closing under `fork_bomb`, and 29 s under `frame`. An honest node's profile under `frame` is flat: system calls 20%, gossip with consensus 12%, TLS handshakes 10%, dispersal 7%.

**Wrong guess:** that suspending forgers does the damage, because each node suspends other ones and so derives another plan. 100 simulated nodes under `frame`, one seed:

| Variant | Sync time, s |
|---|---|
| **As it is** | 14.8 |
| A suspended holder does not count as lagging | 17.5 |
| Invalid gossip causes no suspension | 19.9 |

**Wrong guess:** that the scans of pending events matter by themselves. They are 12% of an honest node's profile under `fork_bomb`, but that covers the two minutes before the deadline too: 1.5 ms per second.
