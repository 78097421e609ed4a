# Joining a network with a large model

## Problem

At 8B parameters a lab with 500 Mbit/s downloads 64 GB for 1,024 s. In `operations/8b-join` the others' rounds took 21.4 s instead of 12.2 s meanwhile. A restart lost the unfinished fragment, and the lab then replayed up to
39 rounds at 17 s each, because each wrote and read 8 GB. All times here are simulated, with one seed.

## Options

| Question | Option | Result |
|---|---|---|
| Why do rounds slow down? | *Wrong guess:* the joiner's load on the full nodes | Every phase was as fast as before. A round closes early only with every lab's header, so it waited for its deadline, as for any absent lab |
| | Do not wait for a lab that was missing | Not built. It would never return while the others publish early |
| | Tell every full node directly | Not built. A faulty lab could tell only some, which would then disagree about the grace period |
| | **A signed absence in the DAG**, sent while the rest of the download takes over a period (now 10 s, see below) | 12.2 s in six of the eight rounds |
| What does a joiner fetch? | Each fragment's newest file | Not built. Peers replace each file a cycle later, and the joiner would need a round per fragment. It would save up to 31 aggregates, 138 s |
| | **The checkpoint, and aggregates that it only stores** | A read of a fragment already applied stored aggregates and checked the result, for restarts. A lab that starts 31 rounds after a checkpoint has its model after 1,182 s instead of 1,549 s |
| What does a restart keep? | Chunks with their proofs | Not built: 15 hashes per chunk, and a second decoder |
| | **Chunks, and each one's leaf hash XOR the root after the data** | Torn and foreign bytes fail that comparison, so no write needs an order. A power loss costs at most 64 MB. The finished file gets its name by a link, which saves a copy of 8 GB |

With the last two changes, and a power loss on the way, the lab of `8b-join` has its model after 1,081 s instead of 1,199 s. That is 6% above its link's time. In the smaller `TestJoinerResumesItsDownloadAndIsNotAwaited` it is 170 s instead of 241 s, for 160 s of download.

## The first and the last round

In [the real run of 1B parameters](where-the-time-goes.md#a-real-network-of-1b-parameters), a join made two rounds of the others take 3.9 and 3.8 s instead of 2.8. Both waited for their deadline, 1.6 and 1.4 s after the last publish.
The simulator shows that in round 3 of `operations/1b-pytorch`, and in the last round of `8b-join`. The joiner's downloads cost the others only 0.1 to 0.2 s.

| Round | Why no absence counts | Option | Result |
|---|---|---|---|
| The last | The rest takes under a period, so the lab might still publish. That limit is older than the withdrawal of an absence | **Announce it while the rest takes over 10 s** | Round 13 of `8b-join` takes 12.2 s instead of 21.3. The lab's first accepted round is 14 in both |
| | | Announce it during any download | Not built. If all others have published, the absence closes the round, perhaps a moment before the lab opens it |
| The first | The new process registers its session, which outranks an absence and withdraws it | Register only after the download | Not built. A node registers as soon as it has the chain, before it has measured its rate, and a node with a lost disk needs that round to be named |
| | | Await no lab without a named session | Not built. With a small model, a new lab would lose its first update whenever the others publish early |

## What remains

The round in which a joiner's process starts waits for its deadline, as it does for a lab that is offline.
No round waits beyond its deadline. A node assumes at least 100 Mbit/s, so it announces nothing for the last 125 MB.
