# Rounds in fragments

## Problem

In 0.4.0 every update, aggregate and hash had the size of the model. Round r now carries fragment `r mod F`. This entry covers how the protocol names and fetches such a
model, and the path from the last upload to the model at every lab. All times are simulated at true size, with CPU and disk charged.

## A model is a list of hashes

| Question | Chosen | Rejected |
|---|---|---|
| What a model note carries | The hash of the round's fragment. A node completes the list from the previous certificate, or from a rollback's target | The whole list: 8 KiB per note with 256 fragments. No hash: a node that has not computed the model could then not assemble a certificate that a quorum has signed |
| What a joiner loads | The checkpoint of one round, a multiple of 4F, fragment by fragment, and then the aggregates since | Each fragment at its newest version. That needs no replay, but each version is replaced a cycle later, and the joiner would need one state per fragment |
| How it resumes | A load stores the fragments that have arrived, and reports the others | A job of its own for storing one fragment |

[Joining](joining-large-models.md) has the times, and later changes to the replay and to what a restart keeps.

## Floors

A fragment of 1B parameters has an update of 141 MB at 1 bit, and an aggregate of 278 MB at 2 bits. `sync/8b-consumer-links` has 6% more.

| Phase | Floor | `sync/8b-cooperative` before the changes below, seed 11, round 1 |
|---|---|---|
| Upload at 110 Mbit/s | 10.25 s | The endorsements end at 10.8 s |
| Cut and vote | Four one-way delays, 0.24 s | 1.5 s |
| A holder's stripes: 64 updates, 40% of each | 1.25 s on 8 cores, at the measured 25 ns per block | 1.4 s, beside the vote |
| Download at 500 Mbit/s | 4.45 s | From the first result on, at the link's rate |
| Step and hash | 1.14 s on 8 cores | 1.2 s, after the download |

So every phase but the cut was near its floor, and their sum was the problem. Upload and download alone take 14.7 s, against a target of 15 s. In round 1 no lab has measured its
uplink, so all publish together and the sync time includes the slowest upload. Later the slow labs publish earlier, which hides it from the sync time and not from them.

## What each change gains

Each row adds one change to the previous one. Cells are the sync times of one seed, in seconds.

| Change | `8b-consumer-links`, round 1 | `8b-cooperative`, rounds 1, 2, 3 and 4 |
|---|---|---|
| Fragments alone | 17.7 | 18.2, 10.7, 13.6, 13.3 |
| A light node steps while it downloads | 16.8 | 17.2, 10.2, 13.1, 12.8 |
| Holders compute the stripes of the early table, before their cut | 14.8 | 14.9, 8.9, 13.3, 12.2 |
| A light node steps once f+1 full nodes do | 14.8 | 14.9, 8.7, 13.0, 11.1 |
| Labs send their stripes in ascending order | 13.6 | 13.6, 8.5, 13.0, 9.9 |

The first row charges the aggregation of 1-bit pieces at less than half of its measured time, so the second gains a little more than it shows.
The fourth row gains 1.1 s for the median lab. The slowest labs gain that only with the fifth, because until then their download ends after the certificate.

**The early table is a guess,** and one faulty lab can make it wrong. The labs then download a second aggregate, on a downlink that was idle. In `8b-consumer-links`:

| One adversary | Without the last three changes | With them | A lab's download |
|---|---|---|---|
| `malformed` | 16.6 | 16.7 | 287 to 552 MB |
| `withhold_piece` | 27.8 | 25.7 | 287 to 566 MB |
| `wrong_model` | 16.9 | 14.2 | 306 to 309 MB |

The holders also aggregate twice. Both costs are why it applies only from chunks of 1 MiB, which is an update of 64 MiB. A light node follows one correction of each announced root.

Over five seeds, on later code, the slowest round of `8b-cooperative` takes 14.2 s, and that of `8b-consumer-links` 13.6 s. With all three size limits set to one byte, 60 scenario seeds passed,
and so did `short/cheaters` in two fragments on real processes.

## Wrong guesses

- **Stepping before the certificate would gain nothing,** because the slowest labs are bound by their downlink. That held only until the download started earlier.
- **Pipelining by stripe would need a new upload schedule.** It needed the order of the requests: each holder had started at another chunk, so that holders could supply each other.
- **Spare pieces would cost gigabytes.** A lab sends 1.0 to 1.6 times its update, the most while f full nodes freeze.

## What remains

In the rounds of `8b-cooperative` without a failure, each full node receives over 4 GB, which takes its link 3.3 s. Holders fetch update by update, so most stripes are complete only near the end of that.
The slow labs' download of 4.45 s then follows almost whole. An uplink probe before round 1 would lower that round's sync time and no lab's waiting time, and was not built.
