# `TestPromotedNodesCatchUpFromTheOldRoster` fails rarely

Status: fixed

**Found by** a run of the suite on a loaded machine ([ordinary-day](../ordinary-day.md)).

**Symptom.** In 3 of 1,000 runs, two of four full nodes never got the model notes of the two that had finished a round.

**Cause.** The first guess, the race of [a key rotation](bug-key-rotation-strands-nodes.md), was wrong: the three failures came after that fix, in
rounds without a change. The test keeps the light nodes behind by emptying every certificate entry, also between the full nodes. An empty entry is invalid,
so a full node that asked a neighbour for a certificate disconnected and throttled it. By the code, a note in flight is then lost, and the round drains
after 2 s. All four full nodes were faulty, where the promises allow one.

**Fix.** The test withholds only from the four labs that it promotes. Its workload and its requirement are unchanged.

**Test.** It passed 2,000 runs, and 995 of a model-run tester, for whom the old version failed 1 of 937. A mutant that does not ask the former full nodes
fails 9 of 10 runs, and 8 of 10 of the old version.
