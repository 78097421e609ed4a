# The vote and the aggregation do not cause the slow rounds with faulty holders

**Question.** Rounds with frozen or slow holders miss their targets. Is the time lost after the cut?

**No,** in the simulator, so nothing was changed there. The times are seconds after the last publish, at the median full node, at "Let the session that a decision names sign that round's model".

| Scenario | Seeds | Pieces audited | Cut | Decision | Model |
|---|---|---|---|---|---|
| `transfer/freeze`: 13 of 45 full nodes | 1 | 39.3 | 43.7 | 44.9 | 45.5 |
| The network of `TestFaultyHoldersCostNoHonestUpdate`, without faults | 1 | 27.5 | 28.4 | 28.9 | 33.2 |
| 4 of its 15 full nodes are `silent` | 1 | 35.5 | 35.7 | 36.3 | 41.4 |
| They run `slow_serve` | 8 | 42.1 to 53.9 | 46.9 to 54.1 | 47.3 to 54.6 | 52.9 to 62.5 |

The vote takes 0.4 to 1.2 s. In the second network the results then take 4 to 8 s, because its full nodes also send 22 MB to each of 45 light nodes: 5.3 s of 15 uplinks of 100 Mbit/s, and 7.2 s of 11.
Slow holders cost 11 to 18 s more than silent ones, almost all of it before the cut. After the freeze, 4.4 s pass between the last audit and the cut, probably in the wait for the frozen nodes' own updates.
