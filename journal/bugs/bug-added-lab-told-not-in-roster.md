# A lab that had been added was told to wait for its vote

Status: fixed

**Found by** a model-run tester of the operator's tools.

**Symptom.** A vote replaced all founders, which kept running. A lab that the new full nodes added missed every round, and its only alert asked for `roster propose --add`.

**Cause.** A removed node learns of no later roster, so it refused the new key for good. The joining node took that refusal as proof that the vote was outstanding.

**Fix.** A node whose own key is not in its roster closes the connection without a TLS alert, unless it has seen the removal of the caller. The joining node then reports it as unreachable, and that alert names `bootstrap_file` and `[peer_addresses]`.

**A first version** sent no alert to any key. A model-run tester of that fix found that a removed lab then never learned of its removal after a handover, and its trainer waited without end.

**Tests.** `TestRemovedNodesDoNotTellAJoiningNodeToWaitForItsVote` and `TestRemovedNodesTellARemovedLabThatItsKeyIsRefused`.
