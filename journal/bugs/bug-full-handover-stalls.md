# Replacing all full nodes stalls the network in one round of eight

Status: fixed

**Found by** a model-run tester of roster changes.

**Symptom.** When a round that is 4 modulo 8 agreed on replacing all full nodes, the new ones never got a model. In other rounds they first asked the
old roster a period later, so the next round had no updates.

**Cause.** The outgoing nodes chose their checkpoint interval by the new config, in which they were no full nodes, and skipped the only checkpoint
that a joiner asks for. A new node also dialed one roster at a time.

**Fix.** A node uses the light interval only if it is a light node in both configs. Downloads ask the full nodes of both rosters at once. It costs at
most one checkpoint per outgoing node.

**Test.** `TestRandomRosterChanges` hands over in every round number modulo 8, and requires that the next round accepts every update within 60 s.
