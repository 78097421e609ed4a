# Shards in the simulator

**Problem.** One simulation of `scale/600-ordinary-day` took 28 minutes on a host that lost a third to a half of its CPU time to other guests. The target was 4 minutes with an identical report.
The profile was flat: no function had over 4%. One heap ordered the actions of all hosts, so consecutive steps touched different nodes and missed the cache, and only one core worked.

**Decision.** Time advances in windows of the least latency, at most 50 ms. No packet arrives in the window in which it is sent, so each host runs its whole window at once, and 16 shards of hosts run concurrently.
Whatever touches two hosts or the history runs between windows. The shard count is fixed, so the report is the same for any number of cores.

| Scenario | Variant | CPU time | Wall time | Sync time |
|---|---|---|---|---|
| 200 full nodes, two rounds | One heap | 189 s | 219 s | 6.41 s |
| | Shards | 111 s | 52 s | 6.34 s |
| | Shards and huge pages | 101 s | 42 s | 6.34 s |
| `scale/600-ordinary-day` | One heap | 1,466 s | 1,690 s | 9.07 s |
| | Shards and huge pages | 1,283 s | 1,063 s | 9.01 s |

Each row is one run, on four virtual cores that other runs shared. The host took up to half of their time, so the times are rough.

**Both targets are missed.** The report is not that of one heap, because each host has its own random numbers and ties are broken by host. The times differ by less than those of two seeds.
Scenarios with under 100 labs keep one heap and their exact results, since tests depend on their seeds.

At 600 full nodes the cache matters less than the protocol's own work, which is cubic for the network. Admitting events takes a quarter of the time, and half of that is `computeCut`.
Counting by slot only where the complete holders are not enough, and keeping the loaded holders between cuts, lowered `findAcceptable` from 18% of the profile to 10%.

**Not built.** Running each batch of inputs concurrently until its charged time has passed would keep the report identical, but that time is 25 µs, and nothing would stay in the cache.
Sharing the votes of a witness between simulated nodes would save an eighth, and would no longer test that they compute the same.
