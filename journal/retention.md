# Retention across pauses, upgrades and full disks

Three bugs of 0.5.0 lost models in a pause, and one filled a disk of the printed size. Each rule had a test of its own, and none had a test with another rule.
`TestRetentionMatchesTheNaiveModel` now runs three real stores through random training, pauses, upgrades, rollbacks, skips, pins, outages and replaced disks. After
every round it compares their lists with a model that counts single rounds, and their peak size with the estimate.

## Which rounds of an earlier version are paused

A config of version 5 says `running` both while 0.5.0 trains and while 0.6.0 waits for the vote.

| Option | Result |
|---|---|
| All of them (0.5.0) | Deletes the whole earlier run |
| Only voted pauses | Correct for the documented upgrade. Without the pause, the last trained models go after 12 rounds of waiting |
| Record the round of the binary's first start | Differs between nodes, and a replaced disk forgets it |
| Scan the tables backwards for an accepted update | Reads every waiting round at each start: 5,000 for a week |
| **Binary search for the last change of the model hash** | The same on all nodes, no stored state, about 17 reads for 100,000 rounds |

The search does not run before a voted pause of the same version. Otherwise a run whose trainers had stopped before that vote would move its window at the upgrade,
and delete models that the earlier release listed.

## The checkpoints of a pause

They hold one model. Keeping only the longest-lived one of each pause is the simplest rule, but an upgrade would then delete the copies that 0.5.0 has kept, and
`model list` would change. They now age within their own pause, and rank last against the budget. A rollback's checkpoint outside the windows is dropped, as it always
was in a running network: no backfill knows its round, so replaced disks would differ.

## The size of the disk

In checkpoints of a large model, with one fragment:

| | Light node | Full node |
|---|---|---|
| Printed by 0.5.0 | 4 | 11 |
| Needed by 0.5.0 in a pause with one rollback (counted, not measured) | 7, and twice the aggregates | 15, and twice the aggregates |
| With pruning before the write | 6 | 14 |
| And with hard links and holes for paused rounds | 5 | 12 |
| With [a second rollback](bugs/bug-outage-pause-and-rollback-fill-disk.md); printed now | 6 | 13 |

The first idea was to raise the estimate alone. That would have left the disks of running networks too small for the pause of their upgrade. Deleting kept models on a
full disk was rejected, because another program can fill it. Leases would add up to six checkpoints to the estimate, so a full disk ends them instead.

An export of a model of 256 fragments that a light node must replay opened 1,791 files, and took 4 s before its first byte. That was left as it is.

## What the property test found

- `model list` hid a readable round for up to four cycles after a skip, because it computed the window from the skip's checkpoint.
- The backfill downloaded every paused checkpoint, and copied each download, which exceeded the estimate.
- In 2 of 200 seeds the disk exceeded the bound. In one, two skips in a pause had each copied the model; a skip is now a hard link. In the other, the bound had not counted two
  rollbacks whose checkpoints a node still kept after an outage. 400 seeds pass.
- Its first disk check caught neither missing pruning: a small model's aggregates are so large that their reserve hid a checkpoint. It now bounds both separately.
