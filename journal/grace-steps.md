# A grace period that needs a quorum

## Problem

The grace period was a local timer. If the network lost its quorum just after the closing, both sides cut when it ran out, and the round accepted nothing:
0 of 99 updates in `scenarios/clock/quorum-lost-after-closing.toml`.

## Options

| Option | Verdict |
|---|---|
| Pause the timer while few nodes are heard | A node that has given all its verdicts is silent too, so the round might never end |
| One checkpoint in the middle | An outage leaves 15 to 18 s, and a transfer at true size needs over 20 |
| Three steps, ended by notes | Needs a further kind of note, and consensus would depend on gossip's notes |
| **Three steps, ended by events without items** | An outage leaves 26 s. No format changes, and the WAL has the markers. A round that cuts within 15 s emits none |

## Results

| Change | Accepted, of 99 |
|---|---|
| None | 0 |
| The steps alone | All in 7 of 20 seeds; the others lose some |
| The delivery timeouts also start again while the grace period grows | All |

**Wrong guess:** that the extension would suffice. During the outage every node's private timeouts expired. At the healing most updates resolved at once, the rest became a
minority, and were refused at once.

An outage that ends before a step is overdue is not noticed, so it can still cost the updates that were in transit across it.
