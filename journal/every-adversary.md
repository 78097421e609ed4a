# Every adversary at 600 full nodes, and on real processes

**Goal.** With f full nodes or a third of the labs running any kind or mix, 99% of the timely honest updates are accepted, and one kind leaves 10 s of promise 4.
It holds in the simulator at 45 full nodes. **At 600 it is shown only in part, and on 150 real processes the kinds that cost CPU time fail.** Each figure is one round of one seed.

| Label | Commit |
|---|---|
| A | "docs: give the results of the present seeds" |
| B | "docs: count blocks for the default number of stripes" |
| C | "timing: count a lag as overload from 10 ms" |
| D | "dag, consensus: delete three rules against forks that gain nothing" |

## Simulated at 600 full nodes

These add to the cases in [ordinary-day.md](ordinary-day.md#adversaries-at-600-full-nodes). The round without adversaries took 6.8 s there. Every finished case accepted all honest updates.

| Case | Commit | Sync time | From the deadline to the decision | Minutes of simulation |
|---|---|---|---|---|
| `stale_base` | A | 6.7 s | 6.4 s | 22 |
| `stagger_keys`; `withhold` | B | 7.6; 7.8 s | 7.4; 7.5 s | 17; 11 |
| `borderline`; `silent` | B | 16.3; 21.0 s | 16.0; 18.7 s | 21; 19 |
| `split_votes` | Between B and C | 11.1 s | 9.4 s | 26 |
| `drip` | D | 9.4 s | 9.1 s | 28 |
| `silent`, `split_votes`, `borderline` and `withhold` | D | 13.5 s | 10.9 s | 24 |

| No result | Why |
|---|---|
| `fetch_only`, `slow_serve`, and the mix with `censor` | They outgrew 12 GB within 13 to 22 minutes |
| `censor`, `early_cut`, `wrong_model`, `fork_bomb`, `repeat_messages`, `twin`, and the mix with `slow_serve` | Stopped after 21 to 39 minutes |
| `frame` | Stopped after 36 minutes, **undecided 32 s after the deadline** |
| `fork`, `event_flood`, `mutate_messages`, and the two mixes with floods | Not started |

**Wrong guess:** that a case takes 5 to 16 minutes. Those were the cheap ones. Plan an hour and 16 GB for a case in which f holders must be replaced.

## 150 real processes

`scenarios/adversaries/one-machine.toml` ran with `--scale 64` and `GOMAXPROCS=1` on VMs of 8 cores, so a node had 5% of a core. The round without adversaries takes 14.2 s, nearly all of it
CPU time. **The scenario is easier than the simulated one:** labs publish 12 s before the deadline, so most rounds close early. With the simulated times, even the round without adversaries lost 12 of 150 updates as `missing`,
and `repeat_messages` lost 6 of 101. Decisions count from the first deadline event.

| Cases that accept every honest update | Commit | Sync time, seconds | Decision, seconds |
|---|---|---|---|
| `borderline`, `equivocate`, `stagger_keys`, `drip` | C | 11.4 to 14.4 | Up to 13.3 |
| `scale`, `withhold`, `equivocate_after_accept`, `malformed`, `stale_base`, `withhold_key`, `late` | D | 10.0 to 20.7 | Up to 16.7 |
| `split_votes`, `silent`, `early_cut`, `wrong_model`, `withhold_piece`, `censor` | C | 19.3 to 30.8 | Up to 29.4 |
| `false_deadline`, `lie_to_joiner`, `endorse_all`, `mutate_messages` | D | 12.5 to 33.7 | Up to 20.5 |
| `slow_serve`, `early_cut`, `drip` and `stagger_keys` | D | 23.6 | 20.8 |
| `slow_serve`, with the simulated publish times | Between B and C | 44.0 | About 42 |
| `fork`, alone on its VM, whose cores were all busy throughout | D | 34.0 | 32.5 |

| Failure | Commit | What happened |
|---|---|---|
| `fork_bomb` | D | Under a quorum of cuts 77 s after the publishes, and no decision after 2 minutes |
| `event_flood` | D | 37 of 101 accepted, and the decision after 71 s |
| `repeat_messages` | D | Under a quorum of cuts 65 s after the deadline |
| `frame` | D | 149 of 150 accepted, but after over 65 s |
| `fork`, beside three networks that were mostly idle | C | Still in its grace period after 73 s, and no decision |

The attackers share the saturated cores with their victims, so these runs cannot tell a slow protocol from a slow machine. They need about four times the cores, and no two networks on one VM.

On 32 quiet cores, three alternating runs each of A and of the code after D accepted 101 of 101 under `event_flood`, and decided 12.6 to 13.4 s after the deadline. `fork_bomb`, with labs that published early,
was stopped undecided about 60 s after the publishes in all six runs. That was before the grace period had ended, so it needs a full-length run.

**Wrong guess:** that four networks can share a VM if their deadlines are 72 s apart. One that ran long starved the next, which then ran long too. That voided both runs each of
`fetch_only` and `twin`, two of `slow_serve`, and the mixes with `censor`, `silent` and `mutate_messages`: none of them decided in time. The mix with `fork_bomb` did not run.

**A lead for `frame`:** gossip refuses a framer for the round, and each later message of it closes the link again. So all its links reconnect about once a second, with a TLS handshake each. Dropping those messages instead is untried.
