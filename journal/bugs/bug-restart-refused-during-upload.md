# A restarted lab was refused during its resumed upload

Status: fixed

**Found by** a model-run tester of the upload fixes.

**How it showed.** A light lab with the recommended uplink was killed 1 s after its 202. It was connected again 3.8 s after the deadline, within the promised 5 s,
but its update was `rejected` 3 s later.

**Cause.** The 5.25 s for a restart covered the reconnection, but not the upload, which takes U = 6.2 s at true size.

**Fix.** A key that arrives late, but within those 5.25 s, defers the refusal by U, or by 1.5 U once a chunk follows it, and at most by 12 s.

**Failed attempts.** U alone was too short: a resumed upload took up to 1.3 U on real processes. Deferring only while the node lacks chunks made it refuse
at the arrival of its last chunk, because only the next poll clears the timeout.

**Cost.** A faulty lab that delays its key by 5 s can defer its refusal until 17.25 s after the closing instead of 5.25 s; 14.6 s at true size. These figures are computed, not measured.

**Limit.** An upload that needs more than those 12 s after the restart, as with a model of twice the true size, has only the ordinary timeouts beyond them.
A restart without a late key needed [another fix](bug-restart-with-timely-key-refused.md).

**Since then** [one rule](../waiting-for-updates.md) has replaced this fix.

**Tests.** `TestRestartedLabWithATimelyKeyLosesNoUpdate` and `TestRestartedLabOnLongPathsLosesNoUpdate`, with a `straggler_timeout` above the outage.
