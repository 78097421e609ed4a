# A lab with a marginal downlink never caught up

Status: fixed

**Found by** a model-run tester of the core.

**Symptom.** A light node whose downlink needed 70% of the period for an aggregate was stopped for 13 rounds. In 45 more rounds it downloaded four
checkpoints, and never became current.

**Cause.** A checkpoint has the size of 16 aggregates, and peers served 8 to 12 rounds. The node dropped a download or a model that left that window.

**Fix.** A full node keeps the oldest blob that a peer has fetched in the last 8 rounds and all later aggregates, up to an age of 32 rounds. A node whose
catch-up has been receiving chunks for 10 s continues for that long, unless every neighbour refuses or no chunk arrives for a minute. That costs a full node
up to one checkpoint and 24 aggregates of disk. A first attempt counted the 10 s from the start and ignored refusals, so a node that had been cut off waited a minute.

**Test.** `TestCatchUpThatOutlastsTheServedRoundsFinishes`, `TestRetentionWaitsForAPeerThatFetchesACheckpoint`, `TestNodeDoesNotWaitForAggregatesThatPeersHavePruned`.
