package aggregation

import (
	"maps"
	"testing"
	"time"
)

// A round takes 30 s. The checkpoint takes 11 rounds of the downlink, and an aggregate with its hedged requests 83% of one.
func TestCatchUpThatOutlastsTheServedRoundsFinishes(t *testing.T) {
	c := newCluster(t, 5, 4, 1)
	late := c.nodes[4]
	late.isDown = true
	for range 4 * CheckpointCycles {
		c.runRound()
	}
	late.start(new(c.getModel(0)))
	late.chunkTime = 5 * time.Second
	for _, fullNode := range c.listFullNodes() {
		late.connect(fullNode)
	}
	for range 80 {
		c.runRound()
	}
	c.requireFinalized(c.getOpenRound() - 1)
}

// The node's first chunks arrive long after its start, and before the certificates of the rounds that peers have pruned.
func TestNodeDoesNotWaitForAggregatesThatPeersHavePruned(t *testing.T) {
	const lastRound = 5 * CheckpointCycles
	for _, hasEarlyChunk := range []bool{false, true} {
		c := newCluster(t, 5, 4, 1)
		late := c.nodes[4]
		late.isDown = true
		for range lastRound {
			c.runRound()
		}
		late.start(nil)
		late.SetHead(c.Now(), 0, nil)
		initial := c.getModel(0).GetCheckpoint(0)
		withholdCheckpoint := func(isWithheld bool) {
			for _, fullNode := range c.listFullNodes() {
				maps.DeleteFunc(fullNode.stored, func(blob Blob, _ bool) bool { return blob.Round > 0 && blob.Round < lastRound-ServedCycles })
				fullNode.stored[initial] = !isWithheld
			}
		}
		for _, fullNode := range c.listFullNodes() {
			late.connect(fullNode)
		}
		withholdCheckpoint(!hasEarlyChunk)
		c.RunFor(3 * messageDelay)
		withholdCheckpoint(true)
		c.RunFor(20 * time.Second)
		withholdCheckpoint(false)
		for late.chunkCounts[initial] < checkpointChunks/2 {
			c.RunFor(jobDelay)
		}
		late.input(0, func() { late.SetHead(c.Now(), lastRound, nil) })
		c.RunFor(5 * time.Second)
		c.requireFinalized(lastRound)
	}
}

func TestSlowCatchUpKeepsItsModelAcrossAConnectionReset(t *testing.T) {
	c := newCluster(t, 5, 4, 1)
	late := c.nodes[4]
	late.isDown = true
	for range 4 * CheckpointCycles {
		c.runRound()
	}
	late.start(new(c.getModel(0)))
	late.chunkTime = 5 * time.Second
	for _, fullNode := range c.listFullNodes() {
		late.connect(fullNode)
	}
	for late.model.state != stateHolding || late.model.Round == 0 || late.model.Round >= GetOldestServedCheckpoint(c.config, late.certifiedRound) {
		if c.runRound(); c.getOpenRound() > 100 {
			t.Fatal("the node never follows aggregates before the served rounds")
		}
	}
	heldRound := late.model.Round
	for _, fullNode := range c.listFullNodes() {
		late.disconnect(fullNode)
	}
	late.input(0, func() {})
	c.RunFor(time.Second)
	if late.model.state == stateMissing || late.model.Round < heldRound {
		t.Errorf("the node has discarded the model of round %d", heldRound)
	}
}

// newStreamingCluster returns a light node that has started the Step of round 1, of whose aggregate it lacks most.
func newStreamingCluster(t *testing.T) (*cluster, *testNode) {
	c := newCluster(t, 5, 4, 4)
	light, table := c.nodes[4], c.newTable(5)
	c.partChunkCount, light.chunkTime = 64, 50*time.Millisecond
	c.cutRound(table, 0)
	c.decideRound(0, table, "")
	for light.step == nil {
		if c.RunFor(jobDelay); c.Now() > 6*time.Second {
			t.Fatal("the light node has not started its step during the download")
		}
	}
	return c, light
}

func TestLightNodeStepsWhileItDownloadsThePartsSideBySide(t *testing.T) {
	c, light := newStreamingCluster(t)
	parts := light.step.Parts
	c.RunFor(11*time.Second - c.Now())
	for _, part := range parts {
		if count := light.chunkCounts[part]; count < 32 {
			t.Errorf("part %d has %d of 64 chunks near the end of the download, expected at least half", part.Index, count)
		}
	}
	c.RunFor(10 * time.Second)
	c.requireFinalized(1)
}

func TestStepEndsWhenPeersNoLongerServeItsParts(t *testing.T) {
	c, light := newStreamingCluster(t)
	for _, fullNode := range c.listFullNodes() {
		fullNode.refusedRound = 1
	}
	for range ServedCycles + CheckpointCycles {
		c.runRound()
	}
	c.RunFor(time.Minute)
	c.requireFinalized(c.getOpenRound() - 1)
	if light.stepCount > CheckpointCycles+1 {
		t.Errorf("the node took %d steps, expected only those after a checkpoint", light.stepCount)
	}
}

// startJoiner starts the light node of c without a model.
func (c *cluster) startJoiner(chunkTime time.Duration) *testNode {
	joiner := c.nodes[4]
	joiner.start(nil)
	joiner.chunkTime = chunkTime
	for _, fullNode := range c.listFullNodes() {
		joiner.connect(fullNode)
	}
	return joiner
}

// requireOnlyCheckpoint fails if n has requested a chunk of another checkpoint than that of round.
func (n *testNode) requireOnlyCheckpoint(round uint64) {
	n.cluster.t.Helper()
	for _, job := range n.fetches {
		if job.Blob.Kind == BlobCheckpoint && job.Blob.Round != round {
			n.cluster.t.Fatalf("the node has requested checkpoint %d, expected only %d", job.Blob.Round, round)
		}
	}
}

func TestRestartResumesALeasedCheckpoint(t *testing.T) {
	const resumedRound, lastRound = CheckpointCycles, 5 * CheckpointCycles
	for _, isLeased := range []bool{true, false} {
		c := newFragmentedCluster(t, 5, 4, 1, 2)
		c.nodes[4].isDown = true
		for range 2 * lastRound {
			c.runRound()
		}
		joiner := c.startJoiner(0)
		joiner.stored[c.getModel(2*resumedRound).GetCheckpoint(0)], joiner.options.PartialCheckpointRound = true, 2*resumedRound
		for _, fullNode := range c.listFullNodes() {
			if !isLeased {
				fullNode.refusedRound = 2 * resumedRound
			}
		}
		c.RunFor(30 * time.Second)
		if c.requireFinalized(2 * lastRound); isLeased {
			joiner.requireOnlyCheckpoint(2 * resumedRound)
		}
	}
}

// The node learns of the rounds sooner than CallTimeout after its first chunk, as it does if they are short.
func TestShortRoundsDoNotEndACheckpointDownload(t *testing.T) {
	const lastRound = 4 * CheckpointCycles
	c := newCluster(t, 5, 4, 1)
	c.nodes[4].isDown = true
	for range lastRound {
		c.runRound()
	}
	joiner := c.startJoiner(100 * time.Millisecond)
	joiner.SetHead(c.Now(), CheckpointCycles, nil)
	c.RunFor(3 * time.Second)
	joiner.input(0, func() { joiner.SetHead(c.Now(), lastRound, nil) })
	c.RunFor(time.Minute)
	c.requireFinalized(lastRound)
	joiner.requireOnlyCheckpoint(CheckpointCycles)
}

func TestDamagedDownloadIsFetchedAgain(t *testing.T) {
	c := newCluster(t, 5, 4, 1)
	c.nodes[4].isDown = true
	for range CheckpointCycles {
		c.runRound()
	}
	joiner := c.startJoiner(0)
	joiner.damagesNextDownload = true
	c.RunFor(10 * time.Second)
	if c.requireFinalized(CheckpointCycles); len(joiner.fetches) < 2*checkpointChunks {
		t.Errorf("the node has requested %d chunks, expected each of %d twice", len(joiner.fetches), checkpointChunks)
	}
}

// See journal/bugs/bug-echo-and-removal-lose-model.md.
func TestCertificateWaitsForAQuorumThatStoresTheAggregate(t *testing.T) {
	c := newCluster(t, 4, 4, 4)
	slow, table := c.nodes[3], c.newTable(4)
	slow.chunkTime = 20 * time.Second
	c.cutRound(table, 0)
	c.RunFor(2 * time.Second)
	c.nodes[0].isDown = true
	c.decideRound(0, table, "")
	for c.getOpenRound() == 1 && c.Now() < time.Hour {
		c.RunFor(time.Second)
	}
	if c.getOpenRound() != 2 || slow.stepCount != 1 {
		t.Errorf("round %d is open after %d steps of the slow node, expected round 2 after one", c.getOpenRound(), slow.stepCount)
	}
}
