# A small overloaded network never lengthens its period

Status: fixed

**Found by** a model-run tester of the [period requests](../period-exponent.md#version-6-the-full-nodes-request-the-period), on real nodes, before their release.

**Symptom.** Four full nodes on links of 1 Mbit/s, with updates of 0.4 MB and a period of 10 s, accepted 0 of 8 updates in each of 23 rounds. Elsewhere a long period stayed for 30 fast rounds.

**Causes.** A node finished its measurement of the transfer at the first poll after its cut, and a round with a fast vote and a small aggregate ended before that. The publish advice missed those samples too.
Also, all that a node lacked fitted into its request windows, so it saw no backlog.

**Fix.** The end of the round finishes the measurement. A round is also overloaded if updates with a third of the weight are lost although they had their keys and a source until the end of the grace period.
The first change alone sufficed in the simulator, and failed in both runs on kernel TCP. With both, two of two runs lengthened the period after round 2.

**What remains.** Without a backlog, a loss of under a third of the weight looks like that of dripping labs, and leaves the period alone.

**Tests.** `TestOverloadOfASmallNetworkLengthensThePeriod` and `TestPeriodShrinksAfterRoundsThatEndWithinOnePoll`. Only the tester's script on kernel TCP shows the second cause.
