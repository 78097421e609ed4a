# Stopped leaders

**Problem.** An estimate waited one timeout for each better rank, and the genesis file gave the ranks of every round. With the 50 best-ranked of 151 full
nodes down, and a header at the first cut to force a second wave, no node had a certificate 60 s after the deadline.

Seconds from the first cut to the last certificate, simulated with 100 full nodes and the best 33 down, four seeds:

| Timer | Seconds |
|---|---|
| One timeout per better rank | 12.7 |
| At most 3 + wave timeouts | 2.1 to 2.2 |
| **Also skip the creators that took no part in the previous wave** | 1.2 |

Neither changes a vote. When no leader comes, all nodes emit together, and without an active adversary they have seen the same witnesses by then and compute
the same estimate. Turns of doubling size were considered: they still cost 8 timeouts at 600 full nodes, and several leaders share a turn anyway.

Timers cannot stop an adversary that actively splits the votes and owns the best rank of wave after wave. So the ranks now depend on the previous decision
digest, which covers the seed. The agreement proof holds for any order that all nodes share. Round 1's ranks are still public.
