# A key rotation after a handover makes the former full nodes' older checkpoints unreachable

Status: open

**Found by** a model-run tester of the fix for [two handovers](bug-two-handovers-lose-checkpoints.md).

**Symptom.** One vote replaces all full nodes. Before their backfill has finished, a second replaces all their keys. They never fetch checkpoint 32, which the running founders list, and `model rollback 32` fails with "no peer supplied it". There is no alert.

**Cause (from reading).** A removed node learns no later roster, so `findCaller` refuses the new keys. A process with the old key has no backfill: `FindLastRoundAsFullNode` returns 0 for a replaced key.

**Tried.** No fix. A removed node would have to follow later rosters, or a node would have to connect with its replaced key. Both change which keys the transport accepts, and there was no time to test that.

**Test.** `TestBackfillContinuesAfterAKeyRotation` is expected to fail, with `JINHOLLOW_KNOWN_BUGS=1`.
