# Exempt nodes as substitutes, and the fewest spare pieces

**Problem.** On links that differ by 30%, 600 labs published 44 s early and each node fetched 5.2 GB instead of 0.8 ([the bug](bugs/bug-uneven-links-fetch-spare-pieces.md)).

Exempt nodes stood at the end of every order, and the thresholds allowed for all f faulty nodes among the others. So each exempt node made a mass failure more expensive.
From the depth that such a failure needs, each order is now a uniform sample of all nodes.

| The busiest holder's download when the f fastest fail, computed | Exempt nodes last | Interleaved |
|---|---|---|
| Uneven links, 88 exempt | 42 s | 27 s |
| Also 120 absent labs, 192 exempt | 65 s | 27 s |
