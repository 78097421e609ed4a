# A lab that crashed before its first chunk had only 3 s to restart

Status: fixed

**Found by** a model-run tester of the core.

**How it showed.** A light lab got 202 ten seconds before the deadline, and was killed before a whole chunk had arrived. It was connected again 3.7 s after
the deadline, within the promised 5 s, but its update was `rejected`.

**Cause.** Without any chunk, the 5.25 s for a restart counted from the header, and ended 3 s after the key. That was meant to refuse a withheld payload sooner.

**Fix.** The special case is deleted. They always count from the closing, or from a later header.

**Cost.** A round in which a lab sends its header and no chunk takes about 2 s longer: 5.7 instead of 3.7 s from the deadline to the decision, simulated with 13 full nodes.
The ordinary days in [Performance](../../docs/performance.md) have such labs, and were not measured again.

**Since then** [one rule](../waiting-for-updates.md) has replaced this fix.

**Tests.** `TestRestartedLabWithATimelyKeyLosesNoUpdate` and `TestRestartedLabOnLongPathsLosesNoUpdate`, with a `straggler_timeout` above the outage.
