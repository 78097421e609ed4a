# Journal

One entry per design decision, with the options that lost. An entry describes the code of its time; [docs](../docs) describes the present.
Each file in [bugs](bugs/) records one bug, with its cause, its fix or the failed attempts, and its test. Its third line says whether it is open.

## Main design decisions

| Entry | Subject |
|---|---|
| [voting-rule](voting-rule.md) | The voting rule |
| [closing](closing.md) | Closing a round |
| [sealed-updates](sealed-updates.md) | Sealed updates |
| [key-shares](key-shares.md) | Key shares: a stored update counts without its lab |
| [stripes](stripes.md) | Stripes |
| [scale-out](scale-out.md) | Scaling out to 600 full nodes |
| [waiting-for-updates](waiting-for-updates.md) | Waiting for an update while it is arriving |
| [long-holds](long-holds.md) | Labs that drip in turn, and why their holds stay |
| [next-limits](next-limits.md) | The limits beyond 600 labs |
| [period-exponent](period-exponent.md) | Overload lengthens the period |
| [reputation](reputation.md) | Reputation, and what it replaces of the audit |
| [fragments](fragments.md) | Rounds in fragments |
| [certified-handover](certified-handover.md) | The certified handover: an empty disk costs only the open round |
| [active-weight](active-weight.md) | Thresholds that follow the labs |
| [declared-tensors](declared-tensors.md) | Declare tensors, do not infer them |
| [replica](replica.md) | One replica for the node and the simulator |
| [version-5](version-5.md) | One protocol version at a time |

## Agreement

| Entry | Subject |
|---|---|
| [agreement-cost](agreement-cost.md) | The cost of agreement at 600 full nodes |
| [dissemination](dissemination.md) | Disseminating events |
| [event-format](event-format.md) | The event format |
| [grace-steps](grace-steps.md) | A grace period that needs a quorum |
| [giving-up](giving-up.md) | When a node stops waiting for an update |
| [round-clock](round-clock.md) | The round clock and the held answer |
| [deadline-query](deadline-query.md) | Confirming a deadline without calling every node |
| [stopped-leaders](stopped-leaders.md) | Stopped leaders |
| [timing](timing.md) | One schedule for all timers |
| [flooders](flooders.md) | Flooders, early cutters and dripping full nodes |
| [fork-floods](fork-floods.md) | Fork floods |
| [resource-layer](resource-layer.md) | One resource layer |
| [slow-relays](slow-relays.md) | Hedged requests and second subscriptions, so that a layer of the vote waits for no slow relay |
| [control-plane-cost](control-plane-cost.md) | The cost of the control plane |
| [event-loop-cost](event-loop-cost.md) | The cost of the event loop |
| [node-cpu-time](node-cpu-time.md) | The CPU time of a real node, per byte and per message |
| [signature-checks](signature-checks.md) | Signature checks in vector lanes |
| [currency](currency.md) | Knowing that a node is current |
| [slow-or-stalled](slow-or-stalled.md) | A slow round is not a stalled one |

## Moving updates

| Entry | Subject |
|---|---|
| [any-holders](any-holders.md) | Any f+1 holders, and the transfer at 45 full nodes |
| [even-substitutes](even-substitutes.md) | Even substitutes, and the timeline of the ordinary day |
| [exempt-substitutes](exempt-substitutes.md) | Exempt nodes as substitutes, and the fewest spare pieces |
| [fetch-rule](fetch-rule.md) | The fetch rule |
| [load-by-capacity](load-by-capacity.md) | Load by capacity, and the ordinary day |
| [measured-capacities](measured-capacities.md) | Substitutes by measured speeds |
| [payload-transfer](payload-transfer.md) | Payload transfer |
| [payload-storage](payload-storage.md) | Payload storage |
| [publish-advice](publish-advice.md) | The publish advice |
| [source-selection](source-selection.md) | Choosing sources by delivered rate |
| [upload-window](upload-window.md) | Segments and the send window |
| [withholding-receivers](withholding-receivers.md) | Receivers that acknowledge chunks and withhold them |
| [early-attestations](early-attestations.md) | Attestations before the cut, and substitutes after it |
| [overlapped-tail](overlapped-tail.md) | From the cut to the model |
| [transport](transport.md) | Transport |
| [lossy-paths](lossy-paths.md) | Long and lossy paths |
| [hash-and-cipher-work](hash-and-cipher-work.md) | Hashing and decrypting payloads |
| [homomorphic-commitment](homomorphic-commitment.md) | Can a homomorphic commitment replace replicated aggregation? |
| [data-plane-review](data-plane-review.md) | Review of the data plane of protocol version 3 |
| [reserve-stripes](reserve-stripes.md) | Why real nodes fetched 1.7 times the plan, and whole stripes for late holders |
| [wasted-bytes](wasted-bytes.md) | Bytes beyond the plan |

## Training and poison

| Entry | Subject |
|---|---|
| [aggregate](aggregate.md) | The aggregate and the state of version 2 |
| [codec](codec.md) | The update format and the integer model |
| [kernels](kernels.md) | Aggregation kernels |
| [outer-step](outer-step.md) | The defaults of the outer step |
| [update-bits](update-bits.md) | Updates of 1, 2 or 3 bits |
| [weights](weights.md) | Weights for unequal labs |
| [averaged-scores](averaged-scores.md) | Averaged scores |
| [unequal-multilingual-labs](unequal-multilingual-labs.md) | Scores of unequal labs with several languages |
| [audit-design](audit-design.md) | What the audit reads, and when it answers |
| [audit-defenses](audit-defenses.md) | Behavior checks |
| [audit-sealed](audit-sealed.md) | The audit for sealed updates and real training |
| [reuse-and-inversion](reuse-and-inversion.md) | Reuse and inversion |
| [allowances](allowances.md) | Allowances for other data |
| [matrices-0.6.0](matrices-0.6.0.md) | The attack matrix and the honest matrix of 0.6.0 |
| [honest-credit](honest-credit.md) | Honest credit before catching a cheater |

## Large models

| Entry | Subject |
|---|---|
| [large-models](large-models.md) | Models of billions of parameters |
| [fragment-formats](fragment-formats.md) | How a model is cut, hashed and founded in fragments |
| [fragment-storage](fragment-storage.md) | Storing the model in fragments |
| [fragment-training](fragment-training.md) | The loss under fragments, and their outer step |
| [joining-large-models](joining-large-models.md) | Joining a network with a large model |
| [api-transfers](api-transfers.md) | Moving a fragment through the HTTP API |
| [client-fragments](client-fragments.md) | The client's copies of a model in fragments |

## Recovery and operations

| Entry | Subject |
|---|---|
| [announced-rosters](announced-rosters.md) | Removed full nodes learn the later rosters |
| [catch-up](catch-up.md) | Catch-up and retention |
| [linear-catch-up](linear-catch-up.md) | Catch-up downloads each certificate once |
| [recovery](recovery.md) | Recovery from old and empty disks |
| [retention](retention.md) | Retention across pauses, upgrades and full disks |
| [replay-index](replay-index.md) | The replay index on the disk |
| [model-recovery](model-recovery.md) | Rollbacks, and rounds that get no model |
| [sessions](sessions.md) | Sessions: one signer per key and round |
| [reveal-delegates](reveal-delegates.md) | Stopping before the closing |
| [failed-fsync](failed-fsync.md) | Chunks after a failed fsync |
| [slow-fsyncs](slow-fsyncs.md) | The floor for fsyncs depends on the period |
| [log-format](log-format.md) | Telling a torn log tail from corruption |
| [upgrade](upgrade.md) | One new protocol version |
| [routine-votes](routine-votes.md) | Recipes, long proposals and delegation |
| [surviving-proposals](surviving-proposals.md) | Proposals that survive other votes |
| [approved-changes-are-final](approved-changes-are-final.md) | The one rule for approvals beside a change that has its quorum |
| [api-limits](api-limits.md) | Limits of the HTTP API |
| [api-tokens](api-tokens.md) | Three API tokens |
| [status-page](status-page.md) | The status page |
| [packaging](packaging.md) | One package, and one job for a node and its trainer |
| [model-handover](model-handover.md) | The model of a round belongs to the session that its decision names |

## PyTorch client

| Entry | Subject |
|---|---|
| [pytorch-client](pytorch-client.md) | The PyTorch client |
| [overlap](overlap.md) | Overlapping training with synchronization |
| [client-small-tensors](client-small-tensors.md) | The client's cost per tensor |
| [client-invariant](client-invariant.md) | The client checks what the optimizer trains |
| [client-schedule](client-schedule.md) | The client's schedule and weight state |
| [client-master-weights](client-master-weights.md) | The master weights are the weights |
| [client-step-accounting](client-step-accounting.md) | Each step is published, carried or reported |
| [client-termination](client-termination.md) | SIGTERM in the client |
| [client-termination-thread](client-termination-thread.md) | Why a thread of each rank publishes after SIGTERM |
| [client-data-and-schedule](client-data-and-schedule.md) | One data order and one learning rate for all labs |

## Testing

| Entry | Subject |
|---|---|
| [simulator](simulator.md) | The simulator |
| [simulator-shards](simulator-shards.md) | Shards in the simulator |
| [fault-testing](fault-testing.md) | Testing faults on real processes |
| [independent-check](independent-check.md) | Independent check |
| [link-emulation](link-emulation.md) | Emulating links inside the node's process |
| [structure](structure.md) | Real storage code in the simulator, the parts of a round, and own types for indexes |
| [ablation](ablation.md) | What each heuristic gains |

## Measurements

| Entry | Subject |
|---|---|
| [attacks-0.4.0](attacks-0.4.0.md) | Attacks on release 0.4.0 |
| [baseline](baseline.md) | The baseline: v0.1.0 |
| [every-adversary](every-adversary.md) | Every adversary at 600 full nodes, and on real processes |
| [hivemind-comparison](hivemind-comparison.md) | Side by side with Hivemind's averaging |
| [long-run](long-run.md) | 2,000 rounds with drawn holders |
| [measurements-0.2.0](measurements-0.2.0.md) | Measurements of 0.2.0 |
| [measurements-0.3.0](measurements-0.3.0.md) | Measurements of release 0.3.0 |
| [ordinary-day](ordinary-day.md) | The ordinary day on separate machines |
| [sync-floor](sync-floor.md) | Sync time against its floor, after the exact audit |
| [where-the-time-goes](where-the-time-goes.md) | The phases of a round on 600 real nodes at true size |
| [speed-0.6.0](speed-0.6.0.md) | The same for version 6, before and after its speed work |
| [wide-area](wide-area.md) | Confirming on separate machines |
| [matrices-0.5.0](matrices-0.5.0.md) | The matrices of release 0.5.0 |
| [tail-with-faulty-holders](tail-with-faulty-holders.md) | The vote and the aggregation do not cause the slow rounds with faulty holders |
| [training-0.4.0](training-0.4.0.md) | Training with releases 0.3.0 and 0.4.0 |
| [measurements-0.4.0](measurements-0.4.0.md) | Measurements of release 0.4.0 |
