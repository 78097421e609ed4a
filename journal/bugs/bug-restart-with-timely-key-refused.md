# A restarted lab with a timely key was refused during its resumed upload

Status: fixed

**Found by** a model-run tester of the upload fixes.

**How it showed.** A light lab with 20 Mbit/s was killed at its 202 and reconnected at about the deadline. Or it was killed just after it had revealed its key, and
reconnected within the promised 5 s. Its update was `rejected` in the middle of the upload, on real processes and in simulation.

**Cause.** [The time for a resumed upload](bug-restart-refused-during-upload.md) was granted only after a late key.

**Fix.** An update is not refused while it keeps up with an upload that resumes 5.25 s after the closing and takes 1.5 U. A node whose link to the lab is older than
the header knows that there was no restart, and does not wait. To measure that progress, a node that lacks more than one piece now asks for all announcements
until 5.25 s after the closing, instead of until the deadline.

**Failed attempts.** Without those announcements, 7 of 18 simulated restarts with 31 full nodes lost the update. Without the condition on the link, and with the
announcements of failed holders, three tests of the timeouts failed. Asking for announcements because of one piece let a `withhold_piece` lab add up to 3.6 s more.
The rule for a late key stays, because it applies before any chunk has arrived.

**Cost.** The latest refusal is still the one that a late key causes. In simulation at true size, with 13 and 45 full nodes and 7 light labs, one `drip` lab adds up to 1.0 s more,
and one `withhold_piece` lab about 0.1 s at most.

**Limit.** With a timely key and no chunk at all 5.25 s after the closing, the update is refused like a withheld one. A key can also [arrive too late](bug-restart-key-late-on-long-paths.md).

**Since then** [one rule](../waiting-for-updates.md) has replaced this fix.

**Tests.** `TestRestartedLabWithATimelyKeyLosesNoUpdate` and `TestRestartedLabOnLongPathsLosesNoUpdate`, with a `straggler_timeout` above the outage.
