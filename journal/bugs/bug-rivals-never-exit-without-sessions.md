# Before the upgrade vote, two processes of one key both keep running

Status: fixed

**Found by** a model-run tester, on real processes. 0.5.0 has it too.

**Symptom.** A paused network of 0.4.0 has replaced its binaries. A host freezes, is replaced, and wakes. Both processes still run 20 rounds later, and both abstain, so the lab is silent.

**Cause.** Every exit needed a decision that names a session, and no decision before version 5 does.

**Fix.** In such rounds a session starts with the round of its first registration. The process with the lesser session exits when it sees a registration that the other must have signed after its own start:
one of the second round after that in which a quorum first confirmed it, or later.

| Option | Why not |
|---|---|
| Repeat the key check on each registration of a rival | Both register at the start of a round, so both check at once, and a checking process proves nothing. The one that holds the links also challenges only itself |
| Exit after a gap in the own registrations | Both can have a gap, and both would exit |
| Order by the generation | It changes in each round, so the order can flip between two exits |

**Cost.** Such a session has 32 random bits. If the woken process registers before it learns of its replacement, that abstains for two rounds.

**Tests.** `TestReplacedProcessStopsIfNoDecisionNamesASession`, `TestOneOfTwoProcessesThatStartTogetherStopsIfNoDecisionNamesASession` and `TestDeadPredecessorStopsNoProcessIfNoDecisionNamesASession`.
