# The mutant of slow uplinks survives the scenario seeds

Status: fixed

**Found by** `TestMutantsOfFixesAreCaught`, in share 16 of 32.

**How it showed.** With "holders wait for the first copies behind a slow uplink", no selected scenario seed up to 2,000 lost an update. CI failed on the commits that run that share.

**Cause.** A loaded scenario seed has at most 69 labs. The likely reason for the survival is that the slow node then forwards its first copies within the grace period, so the mutant only delays the round
([source-selection](../source-selection.md)).

**Fix.** `TestSlowUplinkSeeds` draws 100 to 199 labs on 4 or 7 full nodes, of which f have a slow uplink. It has the checks of the scenario seeds. The mutant, whose edits are unchanged, must lose an update there
in a seed that passes without it.

**Test.** With the mutant, seeds 1, 2 and 8 of the first 8 lose 38, 1 and 153 updates, and a decision takes up to 77 s. Without it they lose none, and take up to 13 s. The two default seeds cost 8 CPU-seconds.
