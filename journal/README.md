# Journal

One entry per design decision, with the options that lost. An entry describes the code of its time; [docs](../docs) describes the present.
Each file in [bugs](bugs/) records one bug, with its cause, its fix or the failed attempts, and its test. Its third line says whether it is open.

| Entry | Subject |
|---|---|
| [ablation](ablation.md) | What each heuristic gains |
| [active-weight](active-weight.md) | Thresholds that follow the labs |
| [aggregate](aggregate.md) | The aggregate and the state of version 2 |
| [agreement-cost](agreement-cost.md) | The cost of agreement at 600 full nodes |
| [announced-rosters](announced-rosters.md) | Removed full nodes learn the later rosters |
| [any-holders](any-holders.md) | Any f+1 holders, and the transfer at 45 full nodes |
| [api-limits](api-limits.md) | Limits of the HTTP API |
| [api-tokens](api-tokens.md) | Three API tokens |
| [api-transfers](api-transfers.md) | Moving a fragment through the HTTP API |
| [attacks-0.4.0](attacks-0.4.0.md) | Attacks on release 0.4.0 |
| [audit-defenses](audit-defenses.md) | Behavior checks |
| [audit-design](audit-design.md) | What the audit reads, and when it answers |
| [audit-sealed](audit-sealed.md) | The audit for sealed updates and real training |
| [averaged-scores](averaged-scores.md) | Averaged scores |
| [baseline](baseline.md) | The baseline: v0.1.0 |
| [catch-up](catch-up.md) | Catch-up and retention |
| [certified-handover](certified-handover.md) | The certified handover: an empty disk costs only the open round |
| [client-data-and-schedule](client-data-and-schedule.md) | One data order and one learning rate for all labs |
| [client-fragments](client-fragments.md) | The client's copies of a model in fragments |
| [client-invariant](client-invariant.md) | The client checks what the optimizer trains |
| [client-schedule](client-schedule.md) | The client's schedule and weight state |
| [client-termination](client-termination.md) | SIGTERM in the client |
| [closing](closing.md) | Closing a round |
| [codec](codec.md) | The update format and the integer model |
| [control-plane-cost](control-plane-cost.md) | The cost of the control plane |
| [currency](currency.md) | Knowing that a node is current |
| [data-plane-review](data-plane-review.md) | Review of the data plane of protocol version 3 |
| [declared-tensors](declared-tensors.md) | Declare tensors, do not infer them |
| [dissemination](dissemination.md) | Disseminating events |
| [even-substitutes](even-substitutes.md) | Even substitutes, and the timeline of the ordinary day |
| [event-format](event-format.md) | The event format |
| [event-loop-cost](event-loop-cost.md) | The cost of the event loop |
| [every-adversary](every-adversary.md) | Every adversary at 600 full nodes, and on real processes |
| [failed-fsync](failed-fsync.md) | Chunks after a failed fsync |
| [fault-testing](fault-testing.md) | Testing faults on real processes |
| [fetch-rule](fetch-rule.md) | The fetch rule |
| [flooders](flooders.md) | Flooders, early cutters and dripping full nodes |
| [fork-floods](fork-floods.md) | Fork floods |
| [fragment-formats](fragment-formats.md) | How a model is cut, hashed and founded in fragments |
| [fragment-storage](fragment-storage.md) | Storing the model in fragments |
| [fragment-training](fragment-training.md) | The loss under fragments, and their outer step |
| [fragments](fragments.md) | Rounds in fragments |
| [giving-up](giving-up.md) | When a node stops waiting for an update |
| [grace-steps](grace-steps.md) | A grace period that needs a quorum |
| [hash-and-cipher-work](hash-and-cipher-work.md) | Hashing and decrypting payloads |
| [hivemind-comparison](hivemind-comparison.md) | Side by side with Hivemind's averaging |
| [homomorphic-commitment](homomorphic-commitment.md) | Can a homomorphic commitment replace replicated aggregation? |
| [independent-check](independent-check.md) | Independent check |
| [joining-large-models](joining-large-models.md) | Joining a network with a large model |
| [kernels](kernels.md) | Aggregation kernels |
| [large-models](large-models.md) | Models of billions of parameters |
| [linear-catch-up](linear-catch-up.md) | Catch-up downloads each certificate once |
| [link-emulation](link-emulation.md) | Emulating links inside the node's process |
| [load-by-capacity](load-by-capacity.md) | Load by capacity, and the ordinary day |
| [log-format](log-format.md) | Telling a torn log tail from corruption |
| [long-run](long-run.md) | 2,000 rounds with drawn holders |
| [lossy-paths](lossy-paths.md) | Long and lossy paths |
| [measured-capacities](measured-capacities.md) | Substitutes by measured speeds |
| [measurements-0.2.0](measurements-0.2.0.md) | Measurements of 0.2.0 |
| [measurements-0.3.0](measurements-0.3.0.md) | Measurements of release 0.3.0 |
| [model-recovery](model-recovery.md) | Rollbacks, and rounds that get no model |
| [ordinary-day](ordinary-day.md) | The ordinary day on separate machines |
| [outer-step](outer-step.md) | The defaults of the outer step |
| [overlap](overlap.md) | Overlapping training with synchronization |
| [overlapped-tail](overlapped-tail.md) | From the cut to the model |
| [packaging](packaging.md) | One package, and one job for a node and its trainer |
| [payload-storage](payload-storage.md) | Payload storage |
| [payload-transfer](payload-transfer.md) | Payload transfer |
| [period-exponent](period-exponent.md) | Overload lengthens the period |
| [publish-advice](publish-advice.md) | The publish advice |
| [pytorch-client](pytorch-client.md) | The PyTorch client |
| [recovery](recovery.md) | Recovery from old and empty disks |
| [replica](replica.md) | One replica for the node and the simulator |
| [reputation](reputation.md) | Reputation, and what it replaces of the audit |
| [resource-layer](resource-layer.md) | One resource layer |
| [reuse-and-inversion](reuse-and-inversion.md) | Reuse and inversion |
| [reveal-delegates](reveal-delegates.md) | Stopping before the closing |
| [round-clock](round-clock.md) | The round clock and the held answer |
| [routine-votes](routine-votes.md) | Recipes, long proposals and delegation |
| [scale-out](scale-out.md) | Scaling out to 600 full nodes |
| [sealed-updates](sealed-updates.md) | Sealed updates |
| [sessions](sessions.md) | Sessions: one signer per key and round |
| [signature-checks](signature-checks.md) | Signature checks in vector lanes |
| [simulator](simulator.md) | The simulator |
| [simulator-shards](simulator-shards.md) | Shards in the simulator |
| [slow-fsyncs](slow-fsyncs.md) | The floor for fsyncs depends on the period |
| [source-selection](source-selection.md) | Choosing sources by delivered rate |
| [status-page](status-page.md) | The status page |
| [stopped-leaders](stopped-leaders.md) | Stopped leaders |
| [stripes](stripes.md) | Stripes |
| [structure](structure.md) | Real storage code in the simulator, the parts of a round, and own types for indexes |
| [surviving-proposals](surviving-proposals.md) | Proposals that survive other votes |
| [sync-floor](sync-floor.md) | Sync time against its floor, after the exact audit |
| [timing](timing.md) | One schedule for all timers |
| [transport](transport.md) | Transport |
| [unequal-multilingual-labs](unequal-multilingual-labs.md) | Scores of unequal labs with several languages |
| [update-bits](update-bits.md) | Updates of 1, 2 or 3 bits |
| [upgrade](upgrade.md) | One new protocol version |
| [upload-window](upload-window.md) | Segments and the send window |
| [version-5](version-5.md) | One protocol version at a time |
| [voting-rule](voting-rule.md) | The voting rule |
| [waiting-for-updates](waiting-for-updates.md) | Waiting for an update while it is arriving |
| [weights](weights.md) | Weights for unequal labs |
| [where-the-time-goes](where-the-time-goes.md) | The phases of a round on 600 real nodes at true size |
| [wide-area](wide-area.md) | Confirming on separate machines |
| [withholding-receivers](withholding-receivers.md) | Receivers that acknowledge chunks and withhold them |
