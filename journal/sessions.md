# Sessions: one signer per key and round

This is the design of 0.3.0 and 0.4.0. The [certified handover](certified-handover.md) has replaced its registry and its abstention of two rounds.

## Problem

Outside testing of 0.2.0 got honest labs banned for a day by ordinary recoveries:

| Recovery | Runs | Why [the old design](recovery.md) missed it |
|---|---|---|
| A frozen host wakes beside its replacement | 12 of 12 | A process checked for others only at its start |
| Two copies of a directory start together | 7 of 12 | The key check finds only a process that already has links |
| Disks from `init` return in a minority | 15 of 15 | One reply sufficed at a first start |
| A snapshot of a moment earlier starts, and one cut-off node holds the lost header | 7 of 7 | No set of replies short of all n can reveal that header |

A founder that started late also abstained without cause, which stalled a network of four with one node down.

All of these ask "has this key signed?" and look for the answer among the signed messages, which may be anywhere or nowhere.

## Options

| Design | Verdict |
|---|---|
| Record each header at a quorum before signing it | Exact, but 600 x 401 calls a round, on the critical path (derived, not built) |
| Record it at three fixed nodes | A partition or three faults block the lab, or defeat the check (not built) |
| Abstain after every start | Safe for one node. A power loss on all stops the network for good (not built) |
| Flood each process's identity | 600 records over 12 links each at the founding, and a replay on each new link (not built) |
| **Register each process at a quorum, once** | One call per full node and start. Nothing per round |

A session answers "has another process run?" exactly, because two quorums intersect. It cannot tell a crash from a snapshot of the
running node, since both disks have the session. So a disk that does not record a shutdown skips the one round that may be affected.
A full node cannot skip its vote unconditionally, or a power loss would stop the network; it votes only if the round needs it.

## What each part gains

`TestRandomRecoveries` with 45 seeds, each part disabled by itself:

| Without | Seeds that fail | Seeds with evidence against an honest lab |
|---|---|---|
| Sessions | 25 | 10 |
| The skipped round | 0 | 0 |
| Standby | 1 | 0 |

The last two rows said more about the test than about the rules: it rarely restarted a snapshot within its own round and beside a
cut-off witness. `TestSnapshotDoesNotRepeatWhatOneCutOffNodeHolds` scripts that case, and half of the snapshot seeds now aim for it.
We did not keep the output of the one failure without standby, so its cause is unknown.

## What we got wrong

- **Every crash cost a round.** That broke two existing fault tests, which expect an accept in the round of the restart. The directory lock
  proves that the last process has ended, and replies of all full nodes prove that it sent nothing more; with both, the round is not lost.
  Among 600 full nodes somebody is always down, so there a crash still costs it.
- **Founders registered while they waited for the quorum.** Among 40 full nodes, 13 with disks from `init` completed each other's samples,
  and three exited after the healing when they met their own older sessions. They now register only once the timer of round 1 runs.
- **A sample cannot end a stall,** because a minority may supply it. But a node that had not registered for the stalled round then waited
  for a certificate that needed its vote. It now asks a quorum.
- **A query waited for each frozen peer in turn** near its end: 9.8 s for 401 replies with 199 frozen. A spare call per slow one takes it below 7 s.
- **A reply from an earlier round counted.** Two nodes that restart together could answer each other before they had caught up, and were not asked again.

## Left out

- A registrar answers before its registry is durable. Waiting would let any lab make the node fsync at will, and would close a window of 250 ms.
- A process that is duplicated with its memory shares its session. A new session after each punishment would limit that to one offence.

## A session at a minority

**Problem.** `TestWALCutAnywhereNeverForksTheNode` failed in about 1% of its runs. It starts twelve copies of one directory and kills each at once. Sometimes a copy had registered
a session at one node only. If that node answered the last process after the quorum, the healthy process took the session for a successor's, and exited.

| Option | Verdict |
|---|---|
| Ignore a greater session that was chosen without knowledge of the own one | Unsafe. Founders register with a sample only, and two attempts of one directory can displace the earlier session from a registry |
| Register again only at equal generations | Misses a copy that had met another copy's session |
| Always register again | Two running processes would supersede each other forever, and a host that wakes would end its replacement |
| **Register again once, within `SlowCallAge` of the first registration** | As safe as a restart. No failure in 700 runs |

A minority that answers later still makes the process exit once, with a message that says to start it again.
