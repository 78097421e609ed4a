# On uneven links, all labs publish early and all full nodes fetch spare pieces

Status: fixed

**Found by** a model-run tester, in the simulator and on 110 real nodes.

**Symptom.** With drawn holders and declared capacities that vary by about 30%, the advised lead of 600 simulated labs was 44 s instead of 3.
Each full node received 5.2 GB per round instead of 0.8, without any fault. Absent labs had the same effect. No update was lost.

**Cause.** Slow and absent nodes were exempt from holding, so the thresholds allowed for all f faulty nodes among fewer, and a mass failure needed far more copies.
The estimate divided those by the slowest remaining capacity. Once that exceeded the grace period, every node [fetched all its spare pieces](bug-substitution-exceeds-grace.md).

**Fix.** Under protocol version 6, [exempt nodes substitute](../exempt-substitutes.md) when many others fail. The estimate follows the capacities, and a node fetches in advance only what it cannot defer.

**Cost.** A round in which f holders fail at the deadline is slower than with all spare pieces: the model follows it by 37 s.

**Tests.** `TestUnevenLinksFetchNoSparePiecesWithoutAFault`, `TestLeadAndSparePiecesOfSixHundredFullNodes` and `TestExemptCreatorsAddLittleToTheLoadUnderFFailures`.
