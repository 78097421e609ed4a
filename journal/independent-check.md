# Independent check

This is a model-run check by an author who did not write the code. The same author fixed the findings, so those fixes had no
second independent reader.

## Method

`internal/testing/blackbox` builds the binary and acts as every lab's client. It shares no code with the product or with localnet's
history checker. Its certificates, bans, seeds, aggregate, outer step and model hash were written from `docs/internals/protocol.md`, and matched
the nodes bit for bit in the first run. The sealed payload hash was not specified yet, so it was written from reading `internal/update`;
the later specification agrees with it. The bodies are chosen so that their encoding is exact.

- `TestNodeProcesses` runs `keygen`, `genesis create`, `init`, `node` and `roster` for 4 or 7 full nodes, 2 light nodes and a
  joiner, with 1 to 5 stripes. All peer traffic passes through its own proxies. The faults are SIGKILL and SIGTERM, a kill of
  all nodes, SIGSTOP, partitions that hold or reset connections, empty disks, old disks with and without `--restored`, and
  roster changes with a kill during the change. Kills, pauses and partitions also overlap earlier recoveries.
- `TestRecoveries` adds damaged certificate, model and payload files, rollbacks of the model, a frozen host that wakes after its
  replacement, and an old disk behind a partition. With `-drawn` both tests have 13 full nodes, 32 stripes and drawn holders.
- `TestBansEscalateUntilUnban` follows a persistent equivocator. `TestUpdatesAreSealedUntilTheRoundCloses` searches the peers' disks.
- `TestLocalnet` adds power loss on all honest full nodes, a one-way partition, two equivocating labs and one of nine kinds of
  Byzantine full node.
- Clients publish once, twice at the same time with different values, with 64 times the norm, or after the decision. They
  repeat and contradict their updates, always after a restart.

| Promise | Check | Requirement |
|---|---|---|
| 1: only certified updates count | `certificate` | Every reported table and model has a quorum under that round's roster, in one chain from the genesis file |
| 1: never reversed | `finality` | All reports of a round, by any node at any time, are equal |
| 1: durable before reported | `durability` | A node that kept its disk never answers 404 for a round that it has reported |
| 2: one payload per lab and round | `origin`, `single update` | An accepted hash is that of a body that the lab sent. Only one body gets 202, across restarts and lost disks |
| 2: equivocators are excluded, with evidence | `evidence`, `ban` | Equivocation is punished with valid evidence. No honest lab is accused, except of forked events after an undeclared old disk |
| Bans escalate, and a vote lifts them | `ban` | Every entry and bans digest equals the recomputation. A banned lab never gets 202 |
| 3: one model, from accepted updates only | `model` | Every model hash, aggregate root and downloaded weight equals the recomputation from the accepted bodies, also with drawn holders |
| A rollback restores weights and momentum | `model` | The same, from the earlier model on |
| Holders are drawn from tickets | `seed` | Each next seed follows from an eligible ticket that at most f reliable ones beat |
| Updates are sealed until the round closes | `origin`, the sealing test | The accepted hash is that of the ciphertext. Peers store it in the open round, and the key only afterwards |
| No stale answer | `stale answer` | A confirmed status has every model that any node had reported. A started or woken node presents no finished round as open |
| Damage is repaired | the run itself | The node serves every round again, and passes all checks |
| 4: a minority stops | `minority` | A node without a quorum reports no round after the one in progress |
| 4: 60 s | `liveness` | Measured from the deadline or the last restoration |
| 4: late updates are refused | `late update` | No new body gets 202 once its node has reported the round |
| API: an identical retry succeeds | `refusal`, `response` | An accepted body never gets `late` or `already_published`. No request gets 400 or 500 |
| Recovery needs no operator | the run itself | No node exits. After the faults every lab signs, and has an update accepted |

Each run also falsifies its own record in 22 ways, and fails unless the matching check notices. Nine mutants of the product
were run once, the first six on 0.2.0, and all were caught:

| Mutant | Result |
|---|---|
| A quorum of n/2 | `certificate` |
| The log skips fsync | `durability` |
| A retry is not compared with the first update | `single update`, `late update` |
| Bans end one round early | `ban` |
| The aggregate omits one accepted update | `model` |
| The WAL forgets own headers | Timeout: a node never signs again |
| A full node reveals its key at once | The sealing test |
| Bans grow by a factor of 7 | `ban` |
| A node is always current | `stale answer` |

Not covered: more than 16 full nodes, models above 192,000 parameters, several hosts, `model skip` and `recompute`, the upgrade, the audit's behavior
checks, key replacement, origin documents, and the 99% acceptance target, which is only counted. A seed fixes the faults but
not the timing.

## Check of 0.5.0

Model-run, by an author who wrote none of the product, on `e4313a2b`, after which no product code was to change. All runs used 14 cores of a shared machine, with node data on disk. No failed run was repeated for a pass.

| Check | Seeds | Fragments | Runs | Rounds | Faults | Requests | Product failures |
|---|---|---|---|---|---|---|---|
| `python/promises`, 16 profiles, 135 s of faults each | 4801-4834 | 1 | 17 | 446 | 158 | 243,555 | 0 |
| | | 2 to 4 | 17 | 507 | 163 | 256,831 | 0 |
| `blackbox -faults 14` | 4900, 4903 | 1 | 8 | 280 | 56, and those of `TestLocalnet` | 123,933 | 0 |
| | 4901; 4902 with `-drawn` | 3 | 6 | 263 | The same | 137,624 | 0 |
| All fault and Byzantine scenarios | Their own | Their own | 35 | 221 | 30, and the adversaries | | 0 |
| All Byzantine scenarios and 6 of the faults | 4850 | 3 | 21 | 144 | 21, and the adversaries | | 0 |

The Python runs accepted 8,295 updates. Each of the 454 others has a documented excuse: 322 a fault of the lab's own node, 108 a publish after the advice, and 24 a replay. The slowest model took 10.2 s from
its deadline or a reconnection. The scenarios accepted all 4,597 timely honest updates.

| Simulated, from seed 48000001 | Seeds | Failed |
|---|---|---|
| `TestSeeds` | 1,200 | 0 |
| `TestScenarioSeeds`, with 13,464 timely updates | 300 | 0 |
| Absences, lying receivers, bridges, parameters, saturation, event floods, slow uplinks | 40, 30, 20, 20, 6, 2, 2 | 0 |
| `TestDeliverySeeds` | 120 | **11** |

| Failure | Verdict |
|---|---|
| 11 delivery seeds have a model 65 to 116 s after the deadline, 8 of them above the floor for uplinks. Two of those also lose timely updates | **[Open](bugs/bug-late-holder-failure-exceeds-grace.md).** The two lose the same updates on `7d46e877` |
| The checker crashed on both `joins` runs, seeds 4804 and 4821 | Its own defect: it divided by the weight that a joiner had before its first round |
| Seed 4834: a node answered 503 for a model that it had reported | A false alarm. All nodes were stopping, for which 503 is documented, and the checker recognized a stop only beside a quorum |

All 34 stored records pass the corrected checker. Nobody else has reviewed the two corrections.

| New coverage | Shown to fail with |
|---|---|
| Profile `handovers`: a further full node loses its disk while f abstain. A successor signed 4 models in the runs above | `7d46e877`, which stalls at the fourth fault with 4M parameters. With 16,384 the model was always signed before the fault |
| Profile `joins` | No mutant was tried |
| `TestAbsenceSeeds` | The withdrawal by the announcing session only: 4 of 40 seeds |
| 180 simulated scenarios, not kept: a joiner fails up to three times around its absence, mostly beside f failing or Byzantine full nodes. All pass | No second registration: 14 of 20 |
| `test_promise_excuses.py` | Each of six widened excuses |
| `blackbox -fragments`, which recomputes such models bit for bit | Its usual falsified records |

On `0b9c119b`, 260 simulated scenarios, not kept, combined advised publishes with slow disks, slow uplinks and one fault. Four failed, all with a fiftieth of the declared uplink on every full node.
Three had a late model. One gave an honest lab a backoff, also without its fault: 1 of 16 seeds of that network do, and none on `7d46e877`.

Not covered: Byzantine members and added full nodes in `python/promises`, its profile `long`, absences on real processes, which need a checkpoint of over 125 MB, and updates of 1 or 2 bits in `blackbox`.

## Check of protocol version 3

A separate client and checker in Python, not kept in the repository, whose author wrote none of the product and none of the fixes. They were written from the docs.

The client founds 4, 7 or 10 full nodes and 3 light ones with the real commands, with weights from 0 to 8, capacities from 50 to 10,000 Mbit/s, 65,536 parameters and periods
of 6 to 24 s. Most runs have round trips of 100 to 300 ms, through a proxy. Labs publish early, twice at once, at the advice, or from 3.2 s before to 0.2 s after the deadline,
and repeat and contradict their updates. Up to f full nodes and one light node at a time are stopped, killed or paused, often at the deadline, and return with kept, old
or empty disks. Other runs restart all nodes in turn, or only pause them. Three votes per run change weights, to and from 0, and `update_bits`.

| Promise | Requirement |
|---|---|
| A 202 is timely | A lab that stays up after its 202 is neither `missing` nor `rejected`. One that returns 2 s before the deadline is accepted |
| A clean stop delivers | With the default timeout, an update with a 202 before the exit is accepted |
| Restarts move no deadline | Successive deadlines, and each current node's advice, are within 2 s |
| A lab counts again | A lab that runs for the last 5 s and follows the advice is accepted, except in the rounds that `recovery.md` exempts |
| Tokens | Each of 14 requests gets 401, 403 or neither, as its token's scope says |
| Weights | Weight 0 never gets 202. Credit, status and contributions give the certified weight. All ledger exports are equal |
| No stale answer | A confirmed status has every reported round. Another current answer has those from 3 s before, and from before the node's start |
| Promises 1 to 4 | One decision and one model hash in all answers; no 404 for a reported round; one body with 202; no ban or evidence; a decision within 60 s. Checkpoints hash to the model hash. A regression of each step on all sent bodies gives the accepted labs' weight shares and 0 for the rest |
| Documents | Every distinct round and origin document passes the Go and the Python checker |

27 falsifications of one record were each caught by the matching check.

| Commit | Seeds | Faults | Rounds | Exchanges | Updates with 202 | Late advice | Stale answers | Other violations |
|---|---|---|---|---|---|---|---|---|
| `bd9893a`; seed 9 on `f238291` | 1-9 | 284 | 160 | 201,508 | 1,209 | 14 | 0 | 0 |
| `8b8e993` | 101-109 | 638 | 267 | 321,737 | 1,944 | 11 | 2 | 0 |
| `8b8e993`, pauses during a confirmation | 120-124 | 133 | 73 | 52,316 | | 0 | 15 | 0 |
| **Final,** `1337c49` | 101-109, 123-124 | 644 | 295 | 339,798 | 2,136 | 16 | 2 | 0 |

Seeds 123 and 124 gave 13 of the 15 stale answers before their fix, and none after it. A seed does not fix the timing. In the final rolling restarts no deadline moved by over 0.3 s.

| Finding | State |
|---|---|
| A node that started between a closing and its model took that moment for the closing. Its first status of the next round was current, with a deadline 2 to 4 s late | Fixed: `TestNodeThatReturnsAfterTheClosingConfirmsItsNextDeadline` |
| Replies to a client's confirmation from before a pause made the woken node current for 0.3 s, a round behind | Fixed: `TestRepliesToAClientsConfirmationDoNotOutlastASuspension` |
| A light node that abstains gets no closing proof, and takes the decision for the closing. Its first advice of the next round is late by the difference, up to 4 s here, also once it signs again. That explains 14 of the final 16 cases. A light node that starts into a round that has closed early, or pauses for 2 s at the closing, is late in the same way | [Fixed since](#repeated-after-the-last-fixes). The next sample corrected it, usually within 0.3 s. A trainer that reads the advice only once can lose that round; the PyTorch client keeps reading. No 202 was wrong |
| A node that has caught up to the round that it confirmed is current while it fetches the next model. One said so for 0.4 s, 3 s after that model was certified, with the phase `catching_up` | [Fixed since](#repeated-after-the-last-fixes). `IsCurrent` allows the newest model to be in transit. Confirmed answers were never stale |

The checker was corrected twice after false alarms, and the same records were checked again; nobody else reviewed that. Weight 0 answers 400, which `api.md` had not said. And three
updates were lost by labs that were down at the closing, whose only 202 answered a retry after their return; the outage now counts from the first attempt.

Not covered: Byzantine nodes, partitions, power loss, drawn holders, true-size updates, limited links and the upgrade. The aggregate is compared within about 0.01 of a share, not bit for bit.

A second reading of `f84e091`, `9497660`, `15c6690`, `b5712c7` and `c228fb0` left three remarks. `TestFloodIsNotVerifiedAgain` let events beyond the limit of pending bytes expire, which is
[restored](#tests-of-defects-that-had-never-been-seen-to-fail). Seeds that draw 1% loss with CUBIC at true size are exempt from the check for lost updates. Among up to 10 timely updates, one that stays pending leaves that round's transfer time unmeasured.

### Repeated after the last fixes

Model-run, by a second author who wrote none of the product. The same client and checker ran new seeds, with two more faults: a node's connections are held or reset,
and a copy of a running node's directory starts beside it. Five checks are new: a cut-off node stops deciding and gives no 202, a copy exits without a 202, no current
status has the phase `catching_up`, and a lab loses at most five rounds after a fault ends. 32 falsifications of one record were each caught.
Node data was on tmpfs, and several networks shared 3 cores.

| Commit | Client | Seeds | Faults | Rounds | Exchanges | Failed checks |
|---|---|---|---|---|---|---|
| `bca0fc9` | Python | 201-208, 210 | 403 | 203 | 214,702 | 0 |
| | `blackbox` | 900-903 | 90 | 424 | 249,062 | 1: the count of lost rounds |
| `f9464ed` | Python | 301-306 | 271 | 123 | 162,821 | 1: a lost update |
| | `blackbox` | 910-912 | 82 | 350 | 188,117 | 0 |
| **Final,** `f5b85e8` | Python | 401-403 | 131 | 67 | 69,162 | 0 |
| | `blackbox` | 920-921 | 48 | 258 | 106,807 | 0 |

`blackbox` ran with `-faults` 14 to 18: in full on 900, 910 and 920, and at least `TestRecoveries` on the others, 903 and 912 with `-drawn`. Seed 209 never started, because two runs shared a port.

No run broke promises 1 to 4, or gave a stale answer or a wrong 202. Of 2,784 updates with 202 in the Python runs, 108 were lost, all by labs that failed or were cut off before the decision.

| Subject | Result |
|---|---|
| A light node's first advice after an abstention | Fixed: within 0.6 s in 205 cases. The worst advice of any current node was 1.4 s off |
| A node that is current while it catches up | Fixed: none of 292,840 current statuses has that phase. Of 1,425 changes to current, 3 lacked a model that was at most 0.2 s old |
| A crash after an early closing, while a full node is paused (seed 302, round 14) | **Open.** A light node returned after 0.05 s, had no neighbour for 2.3 s, and its update was `rejected`. That matches the key check's timeout of 2.25 s. `recovery.md` had promised the delivery without a condition, and now has one |
| Deadlines moved by 2.0 and 2.3 s (seed 208, a period of 6 s) | The models took over half a period, so the timer's rule applies. `guarantees.md` now has that condition |
| Lost rounds after a fault ends | At most 3 in the Python runs. `blackbox` has no such check, so a temporary one counted: at most 5, and 8 with the outage itself. Seed 902 first gave 6, in rounds that overlap a partition which the count did not yet treat as an outage; that record was not kept. With the corrected count, which nobody else reviewed, a second run gave 4 |

A second reading of `53b4595` and `f5b85e8` found no defect. The test of the first fails without it.

## Tests of defects that had never been seen to fail

Model-run, by an author who wrote neither the fixes nor their tests.

| Defect of 0.3.0 | Test | Result |
|---|---|---|
| Deadline events that are in no chain prove a closing | `TestClosingProofNeedsTheClosedNoteOfAnHonestNode`, `TestOnlyTheOwnDAGMakesANodeSignTheClosedNote` | The proof has another format, so they cannot be ported. Both scripts of the attack fail on 0.3.0, and three new mutants fail these tests: f signers, a repeated signer, and a note before the closing |
| A decided round stalls while one stripe's holders are cut off | `TestDecidedRoundFetchesAStripeFromTheLabs` | **It passes on 0.3.0,** which already fetched from the labs. Only the docs were changed. It fails with a new mutant whose labs serve nothing after the decision. If the holders' own updates are accepted too, the round still waits for them, as `docs/guarantees.md` says |
| A clean stop loses an acknowledged update | `TestFirstSignalDeliversTheUpdateAndSecondStopsAtOnce`, `TestCleanRestartAfterTheAcknowledgementKeepsTheUpdate` | The first fails on 0.3.0. Three of the second's four cases fail if `Drain` returns at once |
| Labs that follow the advice and are refused as late are not counted | `TestReportAccountsForEveryHonestLab` | Five cases fail if only a publish makes a lab timely |
| The simulator gives up on slow rounds | `TestSlowRoundIsNoStall` | Fails on 0.3.0, with a false violation of promise 4 |
| Simulated labs sleep through a corrected deadline | `TestClockScenarios` | Three scenarios lose 6 to 42 updates if a lab sleeps half of the remaining time again |
| An equivocator's header reaches only cut-off nodes | `TestEquivocatorIsPunishedAlthoughItsReceiverIsCutOff` | Fails on 0.3.0 |

| Test that was weaker than in 0.3.0 | Now |
|---|---|
| `TestFloodIsNotVerifiedAgain` allowed drops once the waiting chain was admitted | Restored. Those events lay beyond a gap that the fixture never repaired. It does now, no drop is allowed, and all 700 events must be admitted over at least two pending timeouts |
| `TestQueryTimeAndCalls` allows 600 and 650 calls, not 401 and 600 | Left. Spare calls at once are the design, and the time limit fell from 7 to 1 s. The limit for a network that is down is unchanged |
| No fault plan found the evaluator's quorum minus one | Restored. The plan `split_cuts` has 16 equivocators and delays through the vote, and breaks agreement within 150 seeds. On 0.3.0, 400 random seeds do not find the mutant |

## Review of the changes after 0.3.0

Model-reviewed, commit by commit, by an author who wrote none of them. The authors made the fixes, and the reviewer read those too.
The large renaming was compared token by token. The change to types (`fc7a6d8`, `f8daf24`) was not read line by line; it leaves the reports of 42 scenarios byte for byte the same.

| Commit | Finding | Shown by | State |
|---|---|---|---|
| `2715ad7` | Full nodes stopped sampling after the deadline. One lab that withheld its key made up to all healthy nodes not current, and each then queried all others | Simulator | Fixed in `50f1cba` |
| `fce41e6` | Two faulty neighbours that requested every chunk made a lab avoid all its honest receivers for 8 to 15 rounds | Test | Fixed: `TestNeighborsThatRequestEveryChunkMakeNoReceiverAvoided` |
| `fce41e6` | The first round's advice became about 60 s earlier, which took the load out of one-round tests. `TestRoundWaitsWhileManyLabsResend` passed without its rule | Mutant | Fixed in `ab3a7c3`, `f79b688` and `60953b3` |
| `8108039` | A lab could choose the two pieces that a holder compares, and so poison a stripe unnoticed | Reading | Fixed in `53608fc` |
| `f4bf64f` | The safeguard for more than f flooders was unreachable from about 40 nodes, forkers could frame an honest relay, and a complete update was refused | Reading | Fixed in `53608fc` |
| `89b169a` | `HasCut` read the tips, and not the chains that the node follows | Reading | Fixed in `53608fc` |
| `2785cea` | `FindHolders` took 15 ms in a poll of 200 ms | Benchmark | Fixed in `bb2a21d`. A change of the failed set still costs 15 ms at 600 nodes and 100 ms at 1,000, on a fixed ring with f failed |
| `e067533` | With request windows kept across rounds, late answers of faulty peers raised the aggregate's timeout from round to round. A round of 1.3 s took up to 15 s | Simulator | Fixed by the reviewer in `3a41dd5`, which the author read: `TestLateAnswersDoNotSlowLaterRounds` |
| `2afdb10` | Faulty nodes can be most of a lab's connected peers. Their confirmations then declare a slow uplink fast, and the lab forwards chunks during its own upload | Reading | **Open.** The median could count base neighbours only, which needs a new measurement |
| `06580b7` | If the minority that holds an ended process's session answers more than 1.5 s late, the next process still exits once | Reading | **Open.** It signs nothing twice |
| `58a146e` | An index out of range at 63 and 64 members | Seed 87; **the review missed it** | Fixed in `857475f` |

| Existing test that changed | Judgement |
|---|---|
| The inequalities between timeouts, moved to `internal/testing/tuning`; the WAL fuzz test, moved; the test clusters on one clock; adaptations to renamed functions and to `Defaults` | As strict |
| The simulator's storage, now the real archive and WAL files (`39d3017`) | Stricter |
| The fairness check (`62a2d84`, `d6b3a96`) | Stricter overall. Two exemptions are gone, one of them mostly because the first advice is earlier. A lab newly counts as disconnected if an outage leaves its uplink too little time |
| `TestParameterSeeds` draws from a narrower range, after seed 306 failed (`b102845`) | Accepted. That draw broke the test's premise, and no check changed |
| `TestInitialDeadline`, and the expected leads of the advice (`2715ad7`, `e1c0d1c`) | As strict, for the new formulas |
| `TestAdviceFollowsTheMeasuredTransferOfTheNetwork` | As strict. Its old workload is `TestLabsSupplyHoldersWhoseUplinksAreSlow`, which is stricter |
| One-round tests and `scenarios/transfer` with advised labs | Weakened, then restored: they publish late or attack in round 2 |
| `TestAuditStripeOfADrawnRingIsFetchedFirst`, the test of the busiest holder, `TestWithheldKeyOrPayloadTimesOutAfterClosing`, the topology's bounds | As strict, with scripts that follow the new design |
| `TestForwardingContinuesIfMostNeighborsConfirmAFastUplink` (`1650ff6`) | As strict, for the new threshold |
| Adversaries repeat a further header until a correct node has it (`1818d66`) | As strict for the promises, which cover only an equivocation that a correct node has seen |
| `scenarios/adversaries/one-machine.toml`, new, whose labs publish earlier after a failed run | **Weaker** than `network.toml`, and no replacement for it. Its passes show nothing about publishes near the deadline on real processes |
| `TestSubstitutesOfAFixedRingAreBalanced`, `scenarios/links/slow-lab` | Stricter |

## Findings in 0.3.0

All came from reading `signer`, `catchup`, `replica`, `aggregation`, `consensus`, `voting`, `update`, `modelstore` and `chain`. Each test failed before its fix.

| Finding | Fix | Test |
|---|---|---|
| A lab restored from a snapshot could sign a second header: its peers sign a model before they hold the decision certificate, which the bound assumed | Replies report an uncertified decision | `TestCrashAfterAnUncertifiedDecisionSkipsTheNextRound` |
| A confirmed status could miss a model that one node held as certified | A reply does not count while its sender has signed a later model | `TestConfirmationWaitsForAModelThatMayBeCertified` |
| An early header of a replaced key became invalid evidence against its lab, and hid later evidence | It is verified again under its round's config | `TestHeaderOfAReplacedKeyIsNoEvidence` |
| `model skip`, repeated after a restart, let the node sign a second model | A signed skip allows no further signature | `TestRepeatedSkipAfterARestartSignsNoAggregate` |
| The chunk tree's padding let a replay choose its fingerprint | The padding's sum must be 0 | `TestPaddingLeafCannotChangeTheFingerprint` |
| A second round of standby waited 2.5 times too long for the closing | The state is reset | `TestStandbyTimeoutIgnoresTheClosingOfTheRoundBefore` |

A second reader of the overload and rate changes, the simulator and the runs then found these:

| Finding | Test |
|---|---|
| One neighbour's bursts of duplicates suppressed every repair | `TestBurstsOfOneNeighborPreventNoRepair` |
| After an outage, dripping holders kept the measured link rate low | `TestOutageLetsNoDrippingHolderDelayHonestUpdates` |
| Faulty labs that release their stripes one by one held a round | `TestUpdatesThatAreResolvedOneByOneCannotHoldTheRound` |
| A light node's greetings, delayed by a partition, counted as a fault | `TestGreetingsThatAPartitionDelayedAreNoFault` |
| A node that was about to sign answered `round_not_open`, which a trainer does not retry | Simulator seed 81886 at 876450e |
| A replaced host that woke answered a publish with 500 | `TestCallOnStoppedNodeReturnsErrClosed` |

That reader left open: one faulty node can mark every stripe as contested; after a restart, a node with a skip notice needs `model skip` again and does not say so; and no test covers the reveal of a key from the backlog end to end.

Left open, from reading only: [case 7](../docs/guarantees.md#when-an-honest-lab-can-sign-twice) of a second signature is documented, not prevented.
An archived round that no peer has blocks the repair of later ones.

## Review of the control plane of protocol version 3

Model-reviewed, by an author who wrote none of it: the changes since 0.3.0 to `catchup`, `replica`, `signer`, `consensus`, `voting`, `dag`, `gossip`, `resource`,
`timing`, `node`, `genesis`, `certificate` and the model's recovery. None breaks promises 1 to 3. Each test failed before its fix.

| Finding | Fix | Test |
|---|---|---|
| Banned forkers were followed only after the cut. With 3 of 10 banned but correct again, and 3 down, every update was rejected | They are also followed if the closing lacks a quorum without them | `TestUpdatesThatNeedTheApprovalsOfBannedForkersAreAccepted` |
| Faulty labs that give one full node their headers one by one made it lead. Beside f-1 leading creators, a receiver had admitted 101 of its 207 events when its own header came | A node keeps its copies within the admission limit, with 8 tokens in reserve | `TestFaultyLabsCannotDelayTheHeaderOfAFullNode` |
| Members of weight 0 counted in "most updates are unresolved", so a network of mostly voters cut early and rejected all updates | Only labs with weight count | `TestCutWaitsForMostUpdatesAlthoughMostMembersOnlyVote` |
| A full node of weight 0 is always `missing`, and so was exempt from a drawn ring as absent | Only labs with weight count | `TestCreatorsWithoutWeightAreNotExemptForAbsence` |
| With the reference decision of a drawn ring damaged, the replica was ready for ever, and its status blamed a model | It retries at each maintenance, and names the cause | `TestRoundOpensOnceItsReferenceDecisionIsRepaired` |

Five processes of 0.3.0 were killed at 13 moments between the last publish and the model, without a pause, and restarted with the new binary. All 13 rounds finished,
without evidence. The list of the cases in which a lab can sign twice was derived again from `signer`, and is unchanged.

Left open, from reading only:

- Faulty nodes can close a round at the earliest honest deadline. If models arrive over half a period after the closing, honest deadlines differ, and a 202 just before that moment is wrong.
  Holding every answer from one period after the closing would be exact, but would hold nearly all answers of a slow network.
- One false sample makes a node call all full nodes, so f faulty nodes can cause an all-to-all query in every round, at a moment of their choice.
- A quorum's replies to that query correct a full node's deadline only if it counts against f itself. The spare calls' replies then do, slightly later.

### Tests that changed with it

| Change | Verdict |
|---|---|
| c8c8e2e: `TestDeadlineQuery` went with its mechanism; the last timely header is one `HeaderSpread` before the deadline | As strict: the same distance to the deadline event, and a header after it is now refused |
| c8c8e2e: `TestDeadlineAndEstimate` was deleted | **Weaker.** Nothing checked the initial deadline's formula. `TestInitialDeadline` restores its cases |
| c8c8e2e: a quorum's query may make 600 and 650 calls, not 401 and 600 | Weaker in calls, and stricter in time (1 s, not 7). That is the [chosen trade-off](round-clock.md#spare-calls) |
| d3d887f, ab43fa0: cut-off nodes are followed through `ConfirmUpdate` | Stricter, and as strict: the API's answer is checked, and the first now requires `late` |
| 82f1abe: `FuzzClosingProof` moved; the grace period ends `HeaderSpread` earlier; notes replace the search in the backlog | As strict, for the new proof |
| e0e8e11: `TestF2` pauses through the last step only | As strict: the assertion is the same, and a longer pause no longer ends the grace period |
| 39fc63c: no cut after f+1 refusals; a late header is `missing` | As strict: the old test required the defect, and the time limits are the same |
| e1edded: a run goes on for 60 s after its last fault | As strict: the checker's limit is unchanged |
| 1878131: `before_deadline` includes `HeaderSpread` | It restores the earlier workload |
| 7e9f507: every honest lab is accounted for | Stricter: whatever was lost before still is |
| fb9eea7, and `link`'s window case | They follow the new transport model, with exact times |
| 020bc9e, 224c37a: tokens; the retry compares round and hash | As strict. `held_seconds` differs between retries |
| 39c3398: ticks without lateness in a new test | As strict: a late tick lengthens the timeout by design |
| c16a842: `TestFloodIsNotVerifiedAgain` has no stall, and had gone from 700 to 400 events | **Weaker.** The 700 are restored, and the wait must now outlast the timeout. Events beyond the pending limit's gap may expire |
| fa54b29: a skip needs a quorum of requests | As strict: finality is checked after the quorum, and 300 races were added |
| 44e46e7: no seed draws 1% loss with CUBIC at true size | **Weaker.** They are drawn again and must keep the promises, but **may lose updates**: 3 of 10 such seeds do, 1, 1 and 97 after their labs' first. The system is not fixed |
| Unreported: a run with arriving chunks may last 15 minutes without a model | **Weaker.** The short scenarios have the period plus 90 s again |
| Unreported, 467e401 and 0499f49: a third of the labs may add 15 s, not 12; `wrong_model` 8 s, not 1.5; no lab attack runs on a full node beside f Byzantine ones | **Weaker.** Both limits are restored, with 15 s only for the new combined delays, and so are the attacks that withhold nothing. Seeds 1 to 400 pass |
| Unreported, 7a3ce4a and efaca18: `frozen-uplinks` got another fault time and one round; 2 seeds replay, not 5 | **Weaker.** The original is back as `frozen-before-deadline`, and so are the 5. They pass |
| 60ff622: `TestF8` delivers its 480 events 3 s earlier | As strict: the admission limit needs that time, and without it the table is the same but the branch is never followed |
| 60ff622: `TestEventFloodIsRateLimited`, `TestOverloadedNodeFollowsABombLater` and `TestCostDelaysOnlyItsSender` were replaced or moved | As strict or stricter: a citation is no longer free. The second's rule is now that lag shortens a stall |
| 8c67ff1: redundant input is charged instead of disconnecting; two tests publish fewer notes; the replayed model note became a change of every byte | As strict or stricter: the rates are lower, and the notes fill the new limit of a stream |
| Unreported: the naive voting rule, the simulator's mutants and the blackbox specification | They follow version 3. The naive rule also covers version 2 |
| Unreported, 7e27baa: the slow round must take 210 s, not 300 | As strict: that is the limit which it must outlast |

No scenario file of 0.3.0 was edited.

## Tests that changed in 0.3.0

From a comparison of the Go test functions, checkers, scenarios and Python fault tests with those of 0.2.0.

| Change | Verdict |
|---|---|
| `scenarios/` | No file is edited. `sync/600-full-sampling` went with the option that it measured |
| The node tests' `Stop` became a clean shutdown | **Weaker.** 14 tests crash their nodes again, and pass. 5 publish in the round of the restart, which a lab now skips after a power loss |
| The history checker took a node's own mark as its deadline, after `byzantine/frame` failed | **Weaker.** The original limit is restored. The system [can exceed it](closing.md#a-shorter-delay-of-the-deadline-event) |
| `TestOneLabCannotSteer` (1.1 times the honest norm) became a test of F labs (1.2) | **Weaker.** The original case is restored, and passes |
| The tests of `internal/payload` went with it | 8 had no counterpart at first. Tests of a full disk, stale files, a withheld stripe, a late payload, retracted endorsements, an equivocator's payload and repeated chunks were added. Most now drive one state machine, not a cluster |
| A block that one lab touches may move by 4 typical norms, not 1; a fetch burst has 2 more requests per forker; an uncontested round has 6 events, not 5 | They follow the specification |
| Ban lengths in the history checker and in `TestHeadSurvivesPowerLoss` | As strict: exact lengths under the new rule |
| Finality counts from the timer, not from an early closing | Later by the time that the closing gains; promise 4 names the deadline. Timeliness is stricter |
| The simulator's checks, plans and mutants | Stricter: it bounds the vote, light nodes and models, and keeps all 6 mutants among more |
| `TestF1`, `TestF3`, `TestF7`, `TestF8`, the fork bomb's carrier, the second process, the uplinks, the Python faults and fixtures | Rescripted, with the same assertions |
| The node tests run in virtual time; localnet's `copy` adversary no longer sees the open round's plaintext | Less real concurrency, and a weaker attacker in the same scenarios. The second follows from sealing |
| `TestLabJoinsFromACheckpointAlthoughANeighborLies` and `TestCorruptModelFilesAreFetchedAgain` wait once more; retention keeps one more checkpoint | As strict: the assertions remain, or are exact under the new default |
| `TestOneSilentAnnouncerCostsNoTimeout` bounds every node's signature, for every silent node, instead of the certificate | Stricter |
| The audit's unit tests were rewritten with it | **Weaker.** The lost cases are restored. A replay with noise 0.3 after a restart is caught on Gaussian updates, and not on heavy-tailed ones |
| Two new node tests, of a replay and of damaged pins, got a further wait after failing | **Slightly weaker, and left so.** The first round after a power loss is unchecked, and a repair has 5 s more per round |
| `TestDrippingLabTimesOutAfterTheDeliveryTimeout` went from `link_mbit` 100 to 10 after failing | As strict: the same slowest uplink and assertions |
| The new test of links far below `link_mbit` lost one case and its first round after failing | **Weaker.** Both are restored, and pass |
| `scripts/test.sh` runs the real-time packages after the others, after three tests failed with 16 packages on 3 cores | The same tests under less load |
| `routed_experts` at 32 labs kept 95% for one lab on seed 104, and was then pooled with two further seeds | Both figures are in `docs/training.md` |
| `TestAuditExcludesAttackersAndKeepsHonestLabs` | The same limits, and three more attacks |

## Findings

These and the following section are of 0.2.0.

None broke safety. Four stalled the network for good. The runs found the first two, and an intermittent test failure the fourth. The others came from reading `node`,
`consensus`, `voting`, `dag`, `payload`, `store` and `certificate`. Each has a test that failed before its fix.

| Finding | Fix | Test |
|---|---|---|
| A retry of an accepted update got 409 `late` after a restart or a later round | The node consults the certified table | `refusal`; `TestPublishRefusesBadRequests`, which had expected `late` |
| `--set audit.KEY=VALUE` was refused as an unknown key | Dotted keys name a table | `genesis.txtar` |
| If more than f disks filled in one round, those nodes abstained through it, so it never ended | The node replays the round as after a crash | `TestRoundResumesAfterMoreThanFDisksWereFull` |
| Promoted nodes whose only uplink was a removed node never learned of the change | They poll. The node's author found and fixed this at the same time | `TestBootstrapReachesARosterWithoutAnyFounder`, intermittently |
| Promoted nodes that were two rounds behind asked only the new roster for aggregates | They ask the old roster first | `TestPromotedNodesCatchUpFromTheOldRoster` |
| A roster of added labs only never got the model | Added full nodes alternate between the rosters | `TestAddedNodesCatchUpFromTheOldRoster` |

The first fix for full disks still stalled in about 1 of 25 runs: a node that had already applied the aggregate lacked the
base model that opening the audit needs. Such a round now opens without an audit.

Left open, from reading only: a lab fetches the recipe from the roster in force, so after a change that replaces every full
node by added labs, one of them needs `init --recipe`. One suspicion was wrong: two approved proposals cannot cancel each
other, because the vote takes the smaller digest.

## Tests that changed after a failure

From the history of `scenarios/` and of the fault tests, and from their authors' own statements.

| Change | Verdict |
|---|---|
| `operations/mass-recovery`: 7 rounds to 5, and another fault time, after a failure on an overloaded machine | Not allowed. The original is restored |
| `audit/poisoners`: `stripe_poison` with factor 10 instead of 2 | **Weaker.** The original expected what the audit does not achieve; the threat model reports 80 to 97% of such updates as accepted. The original is restored, and fails |
| `audit/copiers`: victims at 3 Mbit/s instead of 1 | **Weaker.** A bug behind most of the failure was fixed, but the original still pays 1 of 18 copies. The threat model states that limit. The original is restored; a rerun paid 3 of 18, all in round 1 |
| `sync/censor`: seed 21 instead of 1, after a true-size run [lost 95 of 556 honest updates](stripes.md). Four other `sync` scenarios got new seeds with it | **Not allowed.** The system was fixed too, and the stated reason is a distinct network id per run. But the passing rerun had the new seed, and so seed 1 is restored. The rerun with it **still fails**: 25 of 586 honest updates are lost, though no promise is broken |
| `scripts/run-scenarios.sh` runs cores/4 scenarios at once, not all 32 | Less load, the same scenarios. The failed run broke no promise, and [is recorded](fault-testing.md) |
| The simulator's mutant "quorum minus one" may also be caught by the validity check | As strict: either violation rejects the mutant |
| `TestStartDepthFollowsSilentHolders` caps the depth at 2f+1; `TestF1`, `TestF6` and `TestF8` were rescripted | The asserted outcomes are those of the protocol |
| `roster.txtar` requires an added lab's accept in its first whole round, not in the round that it joins | Right: no accept is promised 0.1 s before a deadline, and the assertion remains |
| The link emulator's latency bound went from 55 to 70 ms | Follows a larger quantum; the failure that it guards against takes 260 ms |

The benchmarks in `scenarios/sync` also changed: four lost their warm-up round, `freeze` pauses for 80 s instead of 90, `uneven`
ends its pause after 70 s, and `withhold_and_poison` names three victims. No statement links these to a failure.

## Runs

All ran on a shared 32-core machine, at load averages from 15 to 860, with node data on tmpfs. The command is
`go test ./internal/testing/blackbox -v -count=1 -seed S -faults F`. Faults are those of `TestNodeProcesses` and `TestRecoveries`.

### 0.3.0

| Check | Commit | Seeds | With `-drawn` | Tests run | Faults | Rounds | Exchanges | Violations |
|---|---|---|---|---|---|---|---|---|
| First, after the fixes above | `6fa4721` | 100-103 | 110-112 | 23 | 170 | 731 | 375,496 | 0 |
| Recoveries and localnet | `b31f2a4`, before its rebase | 1, 200-223 | | 49 | 364 | 1,836 | 870,888 | 0 |
| Five networks on 3 cores; 310-313 with `-blocks 3000` | `323d90f` | 310-313, 320-327 | 300-307 | 20 | 404 | 1,561 | 847,866 | 0 |
| Before the last fix | `b501eb4` | 400-405 | 410-411 | 32 | 210 | 1,001 | 505,537 | 0 |
| After it | `5155ca0` | 500, 503 | 510 | 11 | 75 | 349 | 184,820 | 0 |
| After the overload and rate changes | `876450e` | 700-707 | 750-758 | 85 | 456 | 2,271 | 1,450,616 | 1: the answer 500 |
| **Final** | `65fcf45`, `3854d4e` | 708-714 | 759-765 | 70 | 378 | 1,831 | 1,189,941 | 0 |

In the last row, 16,426 of 16,661 valid updates that got 202 were accepted (98.6%). In the rows of `b501eb4` and `5155ca0`, 10,251 of 10,374 valid updates that got 202 were accepted (98.8%), those of labs that were then killed or cut off included.
In the third row it was 97.0%. The losses were not attributed to causes, so these runs do not measure the 99% target.
The first form of the `ban` check failed on localnet's `equivocate` adversary, which signs without its node. That lab is exempt from the rule about 202.

### 0.2.0

| Check | Commit | Seeds | Runs (nodes + localnet) | Faults | Rounds | Exchanges | Violations |
|---|---|---|---|---|---|---|---|
| First | `1e519e1` | 1-12 | 12 + 6 | 168 | 726 | 246,570 | 0 |
| First, overlapping faults; three runs with `-blocks 3000` | `1c0bb1a` | 13-22 | 10 + 7 | 210 | 725 | 327,580 | 0 |
| First, after the fixes | `49b1517` | 30-38, 40-46 | 16 + 9 | 385 | 1,512 | 561,353 | 0 |
| Final | `ebc5e79` | 1-4, 50-53 | 8 + 4 | 112 | 474 | 168,272 | 0 |

In the third row, 9,003 of 9,040 valid updates that got 202 were accepted (99.6%), those of labs that were then killed or cut off included.
In the final check it was 2,891 of 2,908 (99.4%). On that commit the tests of the findings also passed, and the default run took 42 s on 2 cores.
Before `1e519e1`, seed 1 failed the `refusal` check: that is the first finding.

### Large seeds and old reproducers

Of the fault plans 5001 to 5009 at 600 full nodes, six passed, [one failed](bugs/bug-delayed-gossip-suspends-an-honest-node.md), and two were stopped unfinished. The adversary script finished 62 of its 64 cases, without a lost update.

The black-box reproducers of the bugs that 0.4.0 had fixed ran once: 102 of 116 passed, and none showed a regression. Seven are void by design: six expect the client to guess where it now raises an error, and one expects an
oversized update to be refused instead of clipped. Seven use formats or behaviour that have changed, among them both for conflicting notes. The 11 with a faulty member had to offer protocol version 5 first.
