# After a long round no node is current, and slow ones lose the next round

Status: fixed

**Found by** a model-run tester, in the records of 600 real nodes, and then on four.

**Symptom.** After a round of 101 s at a period of 60 s, every lab waited for its node, and 19 until the deadline. With one of four nodes down and one slow, all labs lost the round.

**Cause.** An overdue certificate made the next deadline an estimate at all nodes at once. Each then called all full nodes, and was not current until a quorum had replied within 1.5 s each. Trainers start only on a current node.
One false sample started the same query, so f nodes could cause it in every round.

**Fix.** Being current no longer depends on the deadline. The [query](../deadline-query.md) ends after about 12 replies unless they contradict the deadline, and a deadline that stays doubtful makes the advice earlier.

**Cost.** A node that has just returned can be current with a late `seconds_to_deadline` until its samples arrive, for about one call. A trainer that reads `seconds_to_publish` only then trains for half of the round.

**Tests.** `TestLongRoundCostsNoUpdateOfTheNext`, `TestCorrectDeadlineIsConfirmedWithoutCallingAllNodes` and `TestSuspendedNodeWithoutAQuorumIsCurrentWithAnEarlierAdvice`.
