# A closed log pipe kills a stopping node

Status: fixed

**Found by** a model-run tester of upgrades and operations.

**Symptom.** After Ctrl-C on `jinhollow node 2>&1 | tee node.log`, the node died of SIGPIPE at its next log line, and its acknowledged update was
`rejected`.

**Cause.** The Go runtime ends a process whose write to standard error gets EPIPE, and the node ignored only SIGHUP.

**Fix.** The node ignores SIGPIPE too. It has no cost.

**Test.** `TestNodeSurvivesTheExitOfItsLogReader`.
