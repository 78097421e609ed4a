# The replay index on the disk

A full node refuses an update whose fingerprint any table has accepted. It kept all fingerprints in memory, 8 bytes each, and read every table after a restart before its first
endorsement. Heap profiles showed this index as the largest permanent growth ([the bug](bugs/bug-cost-per-round-grows.md)).

| Option | Result |
|---|---|
| Forget old fingerprints | Pays a replay |
| A Bloom filter | Still grows, and a false positive refuses an honest update |
| A hash table in one mutable file | Needs a log against torn writes, and labs can choose fingerprints that share a bucket |
| Immutable files of 4,096 rounds each | No merging, but 25 files at 100,000 rounds: about 35,000 page reads per round of 600 labs, and growing linearly (counted, not built) |
| **Immutable sorted files, merged by size** | A logarithmic number of files. Chosen |

Each page has a checksum that also covers the file's name. The files are a cache: a damaged one is rebuilt from the tables, and a failed write leaves the fingerprints in memory,
so the data directory needs no new format. Merges run when a round opens, before the audits.

One run with 600 generated accepts in each of 100,000 rounds, on a shared machine, with the files in the page cache and without the archive's reads:

| | In memory | On the disk |
|---|---|---|
| Live heap | 480 MB | 0.17 MB |
| Tables that a restart reads | 100,000 | 31, and at most about 128 |
| The lookups of one round | 3.5 ms | 13 ms, in 5 files |
| First build, as after an upgrade | 13 s | 26 s |

A first version trusted a file's name for its count, so a name that a fault had changed to end in 0 would have hidden its rounds. A last page without values now confirms the name.
While the archive lacks a table, nothing is written, and the index grows in memory as before.
