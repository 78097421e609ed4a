# An archived round that no peer had blocked the repair of later ones

Status: fixed

**Found by** a model-run check of the code, and reproduced by a model-run tester.

**Symptom.** Round 5 stayed unavailable on one node, because every node had lost round 2.

**Cause.** The node requested and took only its first damaged round.

**Fix.** It takes any damaged round, and moves its request on to the next after 5 s.

**Test.** `TestRoundThatNoPeerHasDoesNotBlockTheRepairOfLaterOnes`.
