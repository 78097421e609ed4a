# A key rotation after a handover makes the former full nodes' older checkpoints unreachable

Status: fixed

**Found by** a model-run tester of the fix for [two handovers](bug-two-handovers-lose-checkpoints.md).

**Symptom.** One vote replaces all full nodes. Before their backfill has finished, a second replaces all their keys. They never fetch checkpoint 32, which the running founders list, and `model rollback 32` fails with "no peer supplied it". There is no alert.

**Cause (from reading).** A removed node learns no later roster, so `findCaller` refuses the new keys. A process with the old key has no backfill: `FindLastRoundAsFullNode` returns 0 for a replaced key.

**Tried.**

1. Treat a replaced key like a removed one in `FindLastRoundAsFullNode` (one line). A process that keeps the old key then fetches the checkpoint within 15 minutes of virtual time, which it does not without the change. But a lab restarts with the new key as soon as the alert says so, and the run waits for that. The test, which does so, still fails. Not kept.
2. Give the removed nodes the newest roster. Restarting them with a round document after the second vote as `bootstrap_file` works with unchanged code: real processes had checkpoint 32 in round 73, after a vote in round 69 (one run). This is a remedy for operators, and no fix, because no node does it by itself. A removed node cannot fetch that roster, because members must refuse its key. A member cannot send it, because the removed node must refuse an unknown key. Either direction needs a new exception in the handshake.

**Fix.** The exception of option 2: full nodes [announce the transitions](../announced-rosters.md) to the removed ones.

**Test.** `TestBackfillContinuesAfterAKeyRotation`.
