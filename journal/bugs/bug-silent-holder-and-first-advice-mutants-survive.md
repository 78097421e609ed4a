# Two mutants survive in shares that CI had not reached

Status: fixed

**Found by** a run of all mutants outside the packages `signer` and `gossip`.

**"Silent holders keep their requests"** passed all tests of package dispersal. No test had a request timeout that latency had raised.
`TestRequestsToASilentHolderExpireBeforeATimeoutThatLatencyHasRaised` now fails with it.

**"The first advice assumes the declared links"** caused no violation in 10,000 scenario seeds, and survives in release 0.5.0 too. Also removing the caution about the uplink changed nothing in 2,000 seeds.
The entry is removed from `revertedFixes`. The same edit remains a mutant of package dispersal, "the first advice trusts the capacities", and is caught there.

**A third one timed out.** "A lab serves nothing after the decision" is caught after 150 s, and exceeded the limit of 5 min at idle priority. The limit is now 30 min.
