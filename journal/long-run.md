# 2,000 rounds with drawn holders

The target was no violation, no honest ban, no paid exact replay, and no growth of time or memory. [measurements-0.3.0.md](measurements-0.3.0.md#long-runs-and-joining)
has the figures. Two runs used commit 1e0a51d (seeds 71 and 72), and the fastest used b6a475c (seed 71). All three passed at the first attempt.

A ring is drawn only where it saves a tenth of the bytes, which takes about 100 full nodes at the default of 50 security bits. For a round of about
one second on 8 cores, the roster had to be much smaller:

| Full nodes, with 16 stripes | 13 | 16 | 19, 20 | 21 | 25 | 31 | 40 |
|---|---|---|---|---|---|---|---|
| Most security bits at which the ring is drawn | none | 1 | 3 | 1 | 4 | 6 | 12 |

The limit is not monotonic, so a roster change can silently return a network to the fixed ring. The scenario therefore alternates between 19 and 20 full
nodes, and the report has `ring_drawn`. It is true from round 33 on, where a full node's payload traffic falls from 89 to 80 kB per round.

Sync time, goroutines and open files do not grow. Two figures miss the target if it is read strictly:

- **CPU per round** rises by 28 to 49% until about round 700, and by 3 to 4% after that.
- **RSS** still rises by 1.5 to 2.1 kB per round after round 700. Fingerprints, the archive's index and the configs are kept for good, but the first two
  explain only about 0.2 kB.

A smaller network shows no such growth: 4 full nodes and 12 labs on a fixed ring without faults, 2,100 rounds, tmpfs and `GOMAXPROCS=1`. CPU per round stays at 30 to 36 ms. RSS rises until the caches of
1,000 to 1,024 rounds are full, and stays at 43.0 to 43.4 MB from round 1,050. From round 700 to 2,100 the live heap grows by 0.12 MB, about the size of the fingerprints. The large run was not repeated.

The launcher had scanned each data directory after every round. With 3,000 files it fell behind its workers, and reported from 1 to 65 ms per round for a constant cost. The scans now take at most 2% of its time.
