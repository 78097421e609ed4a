# Catch-up downloads each certificate once

**Problem.** A node that had missed 3,000 rounds was current after 9 s, and after 9,000 rounds it took 76 s.

**Cause.** A connection's goroutine stored a batch of up to 512 rounds one certificate at a time. The event loop saw the head move, took its request for answered, and asked for the
next batch, which began a round or two later. Each answer caused further requests. In `TestCatchUpDownloadsEachCertificateAboutOnce` a full node received 149 MB for 1.6 MB of
certificates. Every round also cost two fsyncs.

**Wrong guesses.** The replay index, the archive's scrubber and the peers' budgets were suspected first. Reading `recordGrowth` gave the cause, and the byte count confirmed it.

| Option | Result |
|---|---|
| Keep the request pending while the head moves | Not built. A neighbour that claims to be ahead and never answers would delay every ordinary round's certificates, and the fsyncs remain |
| **Verify the batch, store it with one fsync per archive segment, and move the head once** | Chosen. The requests are unchanged |
| Also verify only one batch at a time | Kept. On a busy host a request times out during the verification, and its second answer was verified too. Its gain is within the noise below |

**Measured.** Four full nodes and two light ones on loopback, with 2,048 parameters. A full and a light node return together after 10,000 rounds. All six processes shared three
cores of a machine that other jobs saturated, so the times vary. They are those of the slower node, until it is current and holds the model.

| | Runs | CPU time of that node |
|---|---|---|
| One certificate at a time | Unfinished when stopped after 200, 60, 60 and 120 s | |
| Batches | 3.8, 28.0 and 13.5 s | 2.7, 7.3 and 4.1 s |
| Batches, one at a time | 11.8, 11.4 and 11.4 s, at a load average of about 100 on 32 cores | 6.5, 6.6 and 6.2 s |

The signatures that a node must check still grow with the rounds times the full nodes. No run had more than four of those.
