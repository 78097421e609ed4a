# A second process that started without a network, or with an outdated roster, evicted the running one

Status: fixed

**Found by** a model-run fixer of [the key check](bug-old-host-evicts-light-node.md), by reading. A model-run tester reproduced it in the simulator.

**Symptom.** A second process starts from a copy of a running node's disk. The running process exits with "another process is running with this key", instead of the second.

| The second process | The running one exits | The second one exits |
|---|---|---|
| Is a full node without a network for | 1, 3 or 10 s | 0 s |
| Is a light node without a network for | 0.1 to 2.5 s | 0 s, or 3 to 10 s |
| Has the roster from before all 4 full nodes were demoted | A demoted node | A promoted node, a light node |
| Has the roster from before all 4 were removed | A promoted node | A light node |
| Has the roster from before one promotion, with or without one demotion | None of 6 cases | All |

**Cause.** The check ended after 2.25 s or three failed calls, also without any reply, and a full node never repeated it. The process then dialled, and its links replaced those that the check needs.
Safety does not depend on the check.

**Fix.** A process without a reply does not dial. It calls the full nodes until one replies, and then repeats the check, as it does if the first reply follows three failures or takes over 1 s.
Each change of the config before its first session repeats the check too, and suspends dialling meanwhile.
In 156 simulated cases, with outages of up to 13 s and both changes of the roster, the second process exited every time.

A second process that reaches only full nodes without a link to the running one still passes the check. It cannot tell that case from the replacement of a failed host.

**Cost.** After an outage, a slow first reply or a roster change, a start takes one more check, of up to 2.25 s before it dials.

**Tests.** `TestSecondProcessExitsAfterAStartWithoutANetwork` and `TestSecondProcessExitsAfterAStartWithAnOutdatedRoster` fail without the fix.
