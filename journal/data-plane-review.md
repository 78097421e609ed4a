# Review of the data plane of protocol version 3

**Model-reviewed,** by a reader that wrote none of the code. It covers the changes since 0.3.0 to the holders, the transfer, the aggregation, the
transport, the stores, the codec, the model, the audit and the ledger.

## Findings

Each test failed before its fix. No finding makes two nodes certify different decisions or models.

| Defect | Before | Fix | Test |
|---|---|---|---|
| A lab waited for acknowledgements as long as its last upload had taken, and that upload included the wait | With 4 of 6 receivers silent, uploads took 3, 8, 17, 35 and 71 s, and then never ended | The wait is at most 12 s. They take 14 s | `TestSilentReceiversDelayAnUploadByABoundedTimeInEveryRound` |
| A full node's transfer time decayed from the adopted median | After three false reports in a first round, an honest node reported 21 hours | It decays from the node's own value | `TestReportedTransferTimesAreNotRelayed` |
| Refused updates counted as a transfer that ran out of time | A lead of 42 s after an instant transfer | Only unresolved updates count | `TestRefusedUpdatesDoNotCountAsASlowTransfer` |
| Exempt nodes make their neighbours add links | Up to 92 links, with a limit of 80 | The limit is 112 | `TestLinksStayWithinTheLimitWhileFNodesAreExempt` |
| Any member could attach subflows to four connections, from the budget of the neighbours | 11 callers held 693 sockets; a ping held 63 | A limit per class | `TestCallersTakeABoundedNumberOfSubflowsAndNoneFromNeighbors` |
| An unauthenticated group got the large receive buffer | 1 MiB for each of 1,024 connections | It grows with the second subflow | `TestReceiveBuffersGrowOnlyWithASecondSubflow` |
| Segments of one byte had no limit, and each costs two system calls | 2.4 MB/s took one core, for sender and receiver together | 5,000 small segments per second | `TestSmallSegmentsAreThrottled` |
| `model_moved` applied the rule of version 2 to rounds of version 1 | False with 3 or 4 of 10 updates | The rule of version 1 | `TestThreeUpdatesMoveAModelOfVersion1` |
| `measure-links` ended if its only peer stopped between the ping and the test | `measure_links.txtar` failed in 1 of 25 runs | It keeps waiting and answering. 120 of 120 pass | `TestMeasureWaitsForAPeerThatLeavesAfterItsPing` |

Another reader found the same two further defects at the same time: members of weight 0 counted as absent, and a node without the reference round's table never went idle.

**Options for the first defect.** Ignoring a round with silent receivers does not help, because receivers that acknowledge slowly look exactly like a slow uplink.
Only a bound holds against both. No scenario adversary requests chunks without acknowledging them, so only the unit test shows this defect. The first version of the test never closed a connection, so the lab ran out of temporary neighbours, and the fix seemed to fail.

## Left as it is

- A light node whose receivers are mostly faulty needs 14 s for an upload instead of 3 s, and is advised to publish earlier.
- **A light node whose neighbours all store its update and forward nothing still loses rounds.** It finds an honest neighbour anew in each round, and must send everything twice.
  Simulated at true size with 25 Mbit/s, 22 full nodes and the advised time, 14 of its 24 updates count in three seeds, and none with 0.3.0. Keeping that neighbour for the next round should fix it.
- The neighbours of exempt nodes are chosen on the whole ring. With mixed capacities a light node among 600 full nodes has up to 51 links instead of 32.
- Three false reports of the transfer time set the advice to its maximum for a round in which no honest neighbour has measured yet.
- Members can saturate a full node's uplink with rate tests for 640 s in all, and then for 10 s per 5 minutes.
- The exemption for rare data can pay a repeated update with fresh noise, while such labs have under a fifth of the weight. That was read, not measured.
- An export of the current model that pauses for longer than `model_rounds` can fail, because it opens the files only once a round has overtaken it.
- The share of the uplink for neighbours in debt follows `link_mbit`, and not the node's declared capacity.

## Changed tests

Tests that only follow a renamed function or a new signature, and tests that only gained assertions or cases, are omitted.

| Test or harness | Change | Verdict |
|---|---|---|
| `TestSubstituteOfSomeUpdatesCompletesTheStripeAtItsCut` | Called the selection instead of observing the fetch | **Weaker:** it passed without the fetch. Restored, with a mutant |
| `FuzzCheckpointAndResult` | No seed of version 3 | **Incomplete.** Seed added |
| `TestTransferDuration`, and the window of package link | 32 MiB instead of 2.5 MB | Justified by the subflows, and the window is still tested. It is generous for control connections and for groups of 12, so `localnet` figures do not compare with those of 0.3.0 |
| Priority in package link | By kind; a sparse flow may use half of the link instead of an eighth | Justified: bulk flows can no longer pass as sparse. Loss does not lower the emulated rate, which only the tests on kernel TCP cover |
| The blackbox specification of pieces and results | Step count and contributions | As strict, and it follows the document. Its step counts are all 0; package model tests others |
| `TestMatchesReference`, package reference | Weights, widths, scaled steps; version 2 in the first round | Stricter. The recorded hashes of versions 1 and 2 are unchanged |
| `TestSumsDoNotOverflowAtMaxUpdateCount`, the kernel tests | Largest weights, all widths | Stricter |
| `FuzzDecode` | The norm bounds only trained values | As strict: it had no averaged tensor before |
| The robustness tests of package model | Version 3 | As strict |
| `TestDrawnThresholdsMeetTheSecurityBound` | Replaced by `TestDrawnRingMeetsTheDocumentedBound` | Justified. It bounds a round by 2^-41, at four sizes and with exempt nodes. The bound per seed is looser below 512 nodes, which have fewer seeds |
| `TestLoadDiffersByAtMostOneStripe` | Equal capacities only | Justified; unequal ones have their own test |
| `TestSkipIsFinalAlthoughThePieceReturns`, `TestRepeatedSkipAfterARestartSignsNoAggregate` | A skip needs a quorum's requests | As strict under the new rule, with 300 random schedules more |
| `TestWrongAttestersLeaveTheirStripeInDemand` | Dissenters instead of contested stripes | As strict: it names the creators |
| `TestUnattestedStripesAreFetchedAfterTheOwnAttestation`, `TestContestedStripesAreFetchedAtOnce` | Replaced in `demand_test.go` | As strict, and they also require that unneeded substitutes fetch nothing |
| `TestFurtherPiecesAreFetchedInRankOrderOnlyWhileTheyLackEndorsements` | The limit of 2f+1 holds for half of the grace period | Justified by the new rule, whose other half has a test |
| The limit on greetings | A charge instead of an error | Justified: the common budget replaces the separate limit. A neighbour gets 32 per second instead of 1.3, and each is charged more than its answer's size |
| `TestPublishLeadFollowsTheUplinkAndTheRoundsBytes` | Chunks are requested first; 480 ms instead of 500 ms | As strict: the same duration and bounds |
| `TestWriterCopiesOnlyWhileAReaderIsActive` | Deleted with the copy | Justified. `TestExportsHoldNoCopyOfTheModel` requires that a round overtakes an export, and that the export stays right |
| `TestEveryValidModelAndStripeCountFitsAMessage` | The limit follows the model | Stricter: all widths, averaged tensors, and the old limit up to 2^30 parameters |
| `TestAdviceFollowsTheMeasuredTransferOfTheNetwork`, new since 0.3.0 | Slow uplinks instead of slow links | Justified: it isolates the network's part. The earlier workload still passes |
| `TestHomeStripeOfADrawnRingIsFetchedFirst`, `TestLastHeldPieceEndsTheBatchOfVerdicts` | A ring that is really drawn; all stripes are endorsed | As strict: the assertions are unchanged |
| `TestRoundThatClosesEarlyWaitsForASlowUpload`, new since 0.3.0 | A neighbour announces the chunks that this node does not need | Justified by the new rule. The gap that it tolerates without any announcement fell from 2 U to U |
| `test_download_buffer_is_reused_only_after_its_tensors_are_freed` | Deleted with that buffer | Justified. `test_interrupted_download_never_loads_a_mixed_base` covers its successor |
| The mutants of dispersal and aggregation | Follow the new code | Each removed rule has a successor |
| `TestRoundThroughClient` | A retry compares the round and the hash | As strict: the new field `held_seconds` differs by design |
| `test_swapping_and_copying_weights_keeps_progress` | Ends with `abort` | As strict: `close` now publishes, and the assertion is unchanged |
| Adversary `false_deadline` | In even rounds it tells odd callers that the whole period is left | Covers both directions. Odd rounds are unchanged |
| Adversary `wrong_model` | Inverts one plane instead of three | As strict: the result still differs |
| The other adversaries, and package matrix | New kinds, weights and widths | Stricter. Without weights the share of faulty nodes is unchanged |
