# The certified handover: an empty disk costs only the open round

## Problem

With [registered sessions](sessions.md), a node with a lost disk abstained through round R+2, where a quorum's replies gave R. Two of four full nodes that were replaced in consecutive rounds,
never down together, then abstained together, and the network stopped for good. So did 4 of 6 simulated runs that replaced 10% of the disks per round.

The second round was there so that an earlier process could learn of its successor. Each attempt to shorten it rested on replies and timers, and
[left cases open](bugs/bug-recovery-loses-third-round.md): no reply shows what a process behind a partition is about to sign.

## Decision

Decision r-1 names the session that may sign in round r. An earlier process cannot open round r without that decision, so it needs no message, and the rule needs no reply and no timer.

| Question | Choice | Others (derived, not built) |
|---|---|---|
| How a registration is voted on | One more ordered slot per member, like the change slot. The voting rule is unchanged | One slot whose value is a set: every join builds a new set, of 600 at the founding. A kind of header: it would conflict with the earlier process's header |
| Two registrations in one round | The greater wins, and a process raises its generation above those that it is shown | A conflict that names nobody: a founder that is replaced in round 1 would lose round 2, and two running processes would block each other for good |
| What a decision stores | All sessions, 8 bytes per member, and their digest in the statement | Only the changes: a node would need an unbroken archive to know its own session |
| Replay | A registration names its round | |
| Bound | A chain carries a lab's first registration at any time, and a greater one only in its deadline event or cut | Any greater one: a faulty lab and creator could add a signature check per lab to each event |
| A restart | It still resumes the open round, after a quorum's replies | Always waiting for a decision: a power loss on all nodes would stop the network for good |

The last row keeps most of the remaining code. A crash looks like a copy of a running node, so standby, the lock and the comparison with the peers' messages stay, and with them the
[cases of a second signature](../docs/guarantees.md#when-an-honest-lab-can-sign-twice) for copies. The case of a replaced process that has not heard of its successor is gone.

## Results

| Check | Result |
|---|---|
| Simulated, one seed: 45 full and 50 light nodes, 200 rounds of 2 min. A random tenth of each gets an empty disk in every round, at a random time, after 30 s | 1,890 replacements, no operator, no violation. All 1,171 that were back 10 s before the deadline, and not replaced again, were accepted in the next round |
| Real processes on two cores: `scenarios/operations/spot-churn.toml`, 30 of its 200 rounds | 174 replacements, no operator, no violation |
| `TestHandoversNeverSignTwice`, simulated, 400 seeds: empty disks, backups, two starts at once, earlier processes that are frozen, cut off or running, a crash during a third of the starts, and a full node that withholds and replays registrations | 3,347 further processes, no second header and no evidence. The last process was always accepted in its second round |
| `TestNoInterleavingOfProcessesSignsTwoHeaders`: the signer alone, under an adversary that orders all steps and chooses the decided registration. No header ever reaches a peer | No second header in 3,000 seeds, with 12,535 headers. It catches 10 of the signer's 27 mutants, and the other tests the rest |
| `TestRandomRecoveries`, real nodes in virtual time, 200 seeds | Of 507 recoveries, 307 lose no round, 181 one and 19 two. Before, 3 lost three |
| `BenchmarkRound`, 600 nodes, CPU time of three alternating runs | 144 to 163 ms against 155 to 165 ms before, which is within the noise. The heap grows from 5.3 to 5.7 MB |

Four empty disks among ten full nodes in one round still stop the network until an [override](../docs/recovery.md#override): each may have signed in that round.
A round lasts until its model certificate has spread. A first version of `scenarios/short/handover.toml` erased the second of four full nodes within milliseconds of the first opening of round 3, and [stalled](bugs/bug-disk-lost-at-the-opening-stalls.md) in 2 of 7 runs
on real processes: that node alone had assembled the certificate of round 2, in which the first one abstained. The session that decision r names [now signs model r](model-handover.md), which closes that window.

Package `signer` went from 1,785 lines to 1,303, of which the key check, now one query instead of three, has 161. The DAG, the lattice and consensus grew by about 200.

## Which second signatures are forced

All [six cases](../docs/internals/verification.md#signing-twice) have one form. In execution 1 a process starts from a directory, and no other process has signed since that state. In execution 2 another one has, and its message is in transit
or at nodes that are faulty or do not answer. The starting process reads the same disk and gets the same replies. If it signs, it signs twice in execution 2, and promise 2 bans an honest lab. If it does not, it loses a round in execution 1.

That forces a choice between the two. It also assumes that a process signs without first recording its intent at a quorum.

| Case | Is the second signature forced? |
|---|---|
| 1, a copy of a running full node | Yes, unless a quorum records each event before it is signed. After a power loss on all nodes each must vote again, or the round never ends, against promise 4 |
| 2, forgotten registrations | Only for lost disks beyond the fault bound. The limit of ten kept registrations and the founders' sample of 12 are savings. A reply could say that it has dropped some |
| 3, duplicated memory | Under that assumption. Both processes have the same state, so no local rule separates them |
| 4, lost synced writes | Under that assumption, where the directory is that of case 1 or one that looks cleanly stopped. It breaks the assumption about fsync |
| 5, too many faults, or the override | Yes: see [the bound](model-handover.md#the-bound-that-remains) |
| 6, a copy in the same directory | No. It is the price of the rule that a crash of the process costs no round if all full nodes answer |

**For headers the assumption is a choice** (derived, not built). Before it signs, a process could ask the full nodes to reserve its round for one payload hash. The request is no signed header, and so no evidence.
Each node grants one hash per lab and round, and two quorums share an honest node, so even two processes with one memory sign at most one header. The worst outcome is a lost round instead of a ban.
[We rejected that](sessions.md#options) for its cost: 600 x 401 calls and an fsync before each header, and no update from a lab that reaches no quorum. A drawn committee per lab would cut the calls, with a probability of failure.
It would not protect a full node's events.

## What we got wrong

- **The first test of interleavings found a second header at once.** It had a faulty node among four, beside a full node with two processes. A full node counts itself towards its quorum, so its two
  quorums shared only the faulty one. That is two faults where f is 1, and was so before. The test now has the faulty node among seven.
- **One fsync per registration blocked the event loop.** With fsyncs of 5 s, round 1 never finished. A reply now waits for the fsync that its batch shares, and a repeated registration adds no record.
- **The status said `abstaining` before the registration.** An operator who then woke the old host had the replacement's key check find it, so the wrong process exited.
- **Fast restarts look like a flood.** The old registry delayed each reply by up to 250 ms, which had hidden that a restart refills the caller's budget. Twelve starts in 0.1 s got a node suspended,
  until the limit's burst was raised.
- **Every `Ready` scanned all registrations,** which took 10% of a simulation of 600 nodes.
