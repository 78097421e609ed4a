# The download budget starves the light nodes of a large roster

Status: fixed

**Found by** a model-run tester, on real processes.

**Symptom.** With 3,000 members and 2M parameters in 16 fragments, a light node needed 50 s for each aggregate from round 36 on, and missed every round.

**Cause.** The budget per peer assumed that a cycle's aggregates have a sixteenth of a checkpoint's size. Each aggregate also has 2 to 3.5 kB per member, whatever the fragment's size.

**Fix.** The budget's unit is at least 16 cycles of aggregates, so every round adds four aggregates to it.

**Cost.** In such a network a faulty peer may download that much too.

**Test.** `TestBudgetCoversEveryAggregateOfALargeRoster`.
