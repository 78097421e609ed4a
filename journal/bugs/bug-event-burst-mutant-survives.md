# The mutant of event bursts survives the scenario seeds

Status: fixed

**Found by** `TestMutantsOfFixesAreCaught`, in a run of all shares.

**How it showed.** With "a burst of events is admitted before a later header", no selected scenario seed up to 2,000 lost an update.

**Cause.** Few of those seeds have a flood on slow CPUs, and the first that caught the mutant had been seed 1,600. The change that made it pass was not traced.

**Fix.** `TestEventFloodSeeds` has slower CPUs, a larger burst, and publish times that always put the burst before 60% of the headers. The mutant, whose edits are unchanged, must lose an update there
in a seed that passes without it. With a period of 40 s and one publish time for all labs, the mutant survived 8 of 8 seeds.

**Test.** With the mutant, each of the first 10 seeds loses 11 to 15 updates. Without it they lose none. The two default seeds cost about 17 CPU-seconds.
