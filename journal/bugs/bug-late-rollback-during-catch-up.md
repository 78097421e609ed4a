# A late `model rollback` on a stale node opened a second rollback

Status: fixed

**Found by** a model-run tester of the operator's tools, on real processes.

**How it showed.** A full node missed a rollback. Its operator ran the same command after the start, and the node became current 14 s later. The command approved a second rollback.

**Cause.** After waiting for 10 s, the command read the last rollback from a status that was not current. The proposal then waited once more.

**Fix.** The command fails if that status is not current. `explain ROUND` and `ledger export --details --last-round` had the same mistake: they reported a round as undecided or not undone from such a state.
They stay usable on a cut-off node, and name the round that their answer is from, as `roster show` does.

**Test.** `old_disk.txtar`.
