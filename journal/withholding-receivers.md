# Receivers that acknowledge chunks and withhold them

**Problem.** A lab learned that a receiver had withheld its share only after the whole upload, when every holder requested those chunks at once.
A slow lab then [lost its update or got a backoff](bugs/bug-withholding-receivers-multiply-an-upload.md).

Figures are simulated. Each network has 7 to 13 full nodes of which f are faulty, mostly among the lab's neighbours, from round 1 or 2 of three. The lab has 1 or 3 Mbit/s, publishes as advised,
and its upload takes 20 to 30% of the period. Cells give the networks with a lost update; those with a backoff; and the mean of each network's largest number of copies.
The **plain** adversaries are `censor`, `slow_serve`, `fetch_only` and `silent`. The **liars** withhold, report every correct holder as failed, and request every chunk from the lab.

| Design | Networks | Plain | Liars |
|---|---|---|---|
| Before | 60 | 4; 14; 1.98 | |
| Holders report failed sources, and each report lowers a receiver's rank | 60 | 1; 1; 1.35 | |
| And one further copy at a time, no burst of further copies, and no request to the lab while an untried holder offers the chunk | 100; 40 | 0; 0; 1.15 | **16; 18**; 1.45 |
| The same without any report | 48 | 0; 4; 1.51 | |
| Reports count only above a threshold, and make the lab add 4 receivers | 48 | 0; 0; 1.27 | 0; 2; 1.46 |
| And shares fall with each report | 48 | 0; 0; 1.19 | 0; 2; 1.51 |
| **The threshold, with a reservation that cannot starve a holder** | 48 | 0; 0; 1.31 | 0; 3; 1.54 |
| That without the reservation | 48 | 0; 0; 1.35 | 0; 4; 1.63 |
| That with a lead of twice the upload | 48 | | 0; 0; 1.53 |

**The wrong guess** was that the multiplied repair is the cause. Three earlier patches that only withdrew offers left 4 to 10 backoffs in 48 networks. Most of the time is lost
before any repair, by the first copies that keep going to a faulty receiver. Holders know of it within 1.5 s.

**The best design against plain adversaries was the worst against liars.** Two faulty neighbours out of four made the lab send everything to them, no holder saw progress, and the update stalled.
A lab now acts on f+1 reports, which include a correct one, or on those of over two thirds of the neighbours that it can have. Below that, a report only makes it add receivers, which lowers the faulty share.

The table's rows have a threshold of one half, and serve the distrusted receivers last. In a later network of 16 full nodes, five liars reached that half, the correct holders starved and the update was lost.
The order of service now ignores the reports, which had gained only 0.01 to 0.05 copies. Liars that are over two thirds of a lab's neighbours can still take all its first copies.

On 40 networks that no choice rested on, the plain adversaries gave 0; 0; 1.20 before that last change.

**A reservation must not be exclusive.** With a timer that each request renews, a faulty node keeps a chunk from all holders. An idle neighbour therefore keeps or regains every offer.
The reservation gains little in small networks. With 16 to 31 full nodes (18 networks) it took the copies from 1.42 to 1.33, and against liars from 1.88 to 1.73.

**The limit.** A lab cannot tell k liars from its m - k correct neighbours, so it may have to send m / (m - k) copies. Full nodes cannot tell that from a lab that drips with one accomplice,
so no rule of theirs can excuse it. A longer lead covers it, and [labs whose upload takes over 16 s now have one](bugs/bug-lying-receivers-start-a-backoff.md).
