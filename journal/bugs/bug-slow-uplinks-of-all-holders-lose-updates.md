# Full nodes lose their updates when all of their uplinks are slow

Status: open

**Symptom.** 19 full nodes declare 50 Mbit/s and have 7 Mbit/s up. In round 2, updates of full nodes that published as advised are `rejected`. The test of that network ran one seed, which passes.

| Code | Seeds with a loss, of eight | Most updates lost, of 59 |
|---|---|---|
| "Update the known issues, and fix a race in a test of the disk use" | 1 | 1 |
| This entry's | 2 | 4 |
| With no other-parents in events that carry only registrations, a rule against [fork bombs](bug-floods-on-saturated-cores.md) that was therefore removed | 7 | 6 |

**Cause.** Not traced. Why that rule matters is unknown too.

**Test.** `TestSlowUplinksOfAllFullNodesCostNoUpdate` is expected to fail.
