# Scenario seeds draw faults and adversaries that cannot act

Status: fixed

**Found by** `TestScenarioSeeds`, in seeds 466 and 5,191.

**How it showed.** The seeds failed with "never acted". No promise was broken.

| Cause | Fix | Example seeds |
|---|---|---|
| A fault has the trigger `publish`, and its only node is the lab that never publishes | The seed draws `first_decision` instead | 466, 513 |
| With one stripe, `withhold_piece` withholds every chunk, so `drip` on the same labs has none to delay | The seed draws 4 stripes instead | 4,636, 5,191 |
| A fault has the trigger `publish`, and after an earlier fault none of its nodes publishes in that round | If the run has no other violation, the seed runs again with `first_decision`, and must pass all checks | 805, 3,049 |
| An equivocator is exposed within 2 ms and banned, before any node requests the piece that it would withhold | Likewise, with the equivocation in round 2 | 280 |

The first two fixes change 30 of the seeds up to 10,000. Each of those failed with "never acted", and now passes. The third cause showed in 9 of the seeds up to 4,000.
It depends on the time of a recovery, so a rule in the generator would also have changed seeds that pass.

**Test.** `TestDrawnFaultsAndAdversariesAct`.
