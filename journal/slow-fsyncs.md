# The floor for fsyncs depends on the period

One `localnet` run of `byzantine/censor` with four fragments made almost no progress for 155 s, from round 1 and before its adversary had acted. It shared its
cores and its disk with builds. Its record was not kept, so its cause is not established. These runs look for a load that has the same symptom.

Real processes: 8 labs, 7 full nodes, of which 2 censor from round 2, and 4 fragments. One run each, on a host with about 30% steal.

| Load | Period | Result |
|---|---|---|
| All nodes and 6 busy loops on one core | 8 s | Syncs of 1.3 to 4.9 s, no loss |
| 2 s added to each fsync | 8 s | **The symptom.** Round 1 has its first model 108 s after the start, promise 4 is violated, and the adversary never acts |
| 1 s added to each fsync | 120 s | Syncs of 23 s without the censors and 36 to 50 s with them, no loss |

Simulated, with the scenario's 14 labs and 10 full nodes, 5 rounds and one seed. At a period of 8 s, one fragment gave the same outcome as four.

| Time per fsync | Period of 8 s | 30 s | 120 s |
|---|---|---|---|
| 0.3 s | No loss | | |
| 1 s | No step after round 1 | No loss; syncs up to 34 s | No loss; up to 49 s |
| 3 s | No step after round 1 | No step after round 1 | No loss; up to 96 s |
| 5 s | | No step after round 1 | 3 timely updates lost; up to 193 s |

- **Wrong guesses:** fragments, the censors and saturated CPUs. A simulated CPU of a hundredth of the speed loses nothing either.
- **Explanation:** Each step of a round is durable before it is sent, so a round 1 takes about 18 fsyncs in the simulator and 23 on real nodes. The grace period shrinks with the period, and an fsync does not.
- **Decision:** The guarantees gave 1 s as the floor for any period, and said that a slower disk loses no update. They now give a 30th of the period too. The node is unchanged:
  a signature must be durable before it is sent, and the default period has a wide margin. No run has tested whether a longer grace period under slow fsyncs would save those updates.

```sh
(cat scenarios/byzantine/censor.toml; printf '[[host]]\nfsync_delay = "1s"\n') > slow.toml
jinhollow simulate --scenario slow.toml --setting fragment_count=4 --setting update_bits=1 --setting result_bits=2 --setting round_period=30s
```
