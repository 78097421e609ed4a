# An upgrade without the pause stalled the open round

Status: fixed

**Found by** a model-run tester of the operator's tools.

**Symptom.** Full nodes of 0.3.0 or 0.2.0 stopped between a round's decision and its model certificate, and started the new binary. The round got
no model, and honest nodes signed different ones. From 0.2.0, with two old model signatures, `model skip` was refused too.

**Cause.** Three rules of earlier versions were not kept.

- A round of version 2 was aggregated with the piece penalty and the gain limit of version 3. Its roots differed from the attested ones, which nobody had any more.
  [That diagnosis was wrong](bug-version-2-aggregate-differs.md), and `RulePiecePenalty` is deleted.
- Events of version 1 have no approvals, so the replay of such a WAL derived an all-`rejected` table from votes that had decided `accept`.
- No node can read payloads of version 1, and none looked for the aggregate that the signers had stored.

**Fix.** `RulePiecePenalty` and `RuleApprovals` select the rules of the round's version. In a round of version 1 with accepted updates, a node downloads the
aggregate of a model that enough full nodes have signed to rule out a skip. Otherwise it requests the skip itself. Refusing to start on such
a directory was no option: a lab that was offline during the pause has one too.

**Cost.** A skipped round of version 1 pays its updates and does not apply them. If 1 to f nodes have signed its model, the skip needs a quorum of the others.

**Tests.** `TestVersion2ResultsEqualThoseOfItsRelease` has a digest that release 0.3.0 computed. `TestEvaluatorMatchesNaiveRulesInEveryArrivalOrder` has DAGs of
version 1. `TestInterruptedRoundOfVersion1FinishesWithoutAnOperator` covers 0 to 4 old signatures of 7.
