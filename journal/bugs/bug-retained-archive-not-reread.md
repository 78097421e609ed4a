# After temporary read errors a running node did not reread its retained archive file

Status: fixed

**Found by** a model-run tester of storage, on real processes.

**Symptom.** Reads of one node's decisions failed for 4 to 9 s while clients read round 1, and its peers were frozen. 60 s later `/v1/rounds/1` still answered 503, although the retained `.unreadable-*` file was intact. A restart or a reachable peer ended that.

**Cause.** The scrubber set its retry timer only if a pass found a missing round. If the scan failed, or `Reopen` had restored the records, `FirstDamagedRound` stayed nonzero without a timer. Readers request no pass in that state, so later gaps were not retried.

**Fix.** The timer runs whenever `FirstDamagedRound` is nonzero.

**Test.** `TestRetainedFileIsRereadAfterEachReadOutage` fails without the fix. It covers the case of `Reopen`.
