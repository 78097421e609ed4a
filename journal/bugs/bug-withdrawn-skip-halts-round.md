# A withdrawn skip halts four correct nodes

Status: fixed

**Found by** a model-run tester of the core.

**Symptom.** Two of four operators run `model skip`, and withdraw it with `model recompute`. The lost data returns to their nodes, which sign the model. A third operator
runs `model skip` before the data reaches the other two nodes. Those sign the skip, and every later command is refused or has no effect. No node is faulty.

**Cause.** Under protocol version 3 the withdrawal is local. The notice stays in gossip, and still counts towards a quorum of requests.

**Fix.** Under protocol version 4 a request holds until the full nodes have agreed to release it, and then counts no more. Version 3 has no message for a
withdrawal, so a network keeps the bug until it votes for version 4.

**Test.** `TestRoundFinishesAlthoughASkipFollowsWithdrawnRequests`, which is expected to fail under version 3. On four real processes with the lost checkpoint of a rollback,
a network of version 3 halted with two signatures for each statement, and one of version 4 rolled back.
