package aggregation

import (
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/availability"
	"github.com/jinhollow/jinhollow/internal/protocol/gossip"
	"github.com/jinhollow/jinhollow/signing"
)

// earlyPartChunks makes four parts an aggregate with early results.
const earlyPartChunks = minEarlyAggregateBytes / ChunkBytes / 4

// reportEarlyStripes opens round 1, in which each full node stores its primary stripes of table before the cut.
func (c *cluster) reportEarlyStripes(table certificate.Table, isLarge bool) {
	for creator, n := range c.listFullNodes() {
		n.input(0, func() {
			if n.round == nil {
				n.OpenRound(c.Now(), c.config, 1, c.layout)
			}
			n.SetSigning(c.Now(), 1, true)
			n.SetEarlyStripes(c.Now(), 1, EarlyStripes{table, c.layout.GetPrimaryStripes(genesis.Creator(creator)), isLarge, true})
		})
	}
}

func TestEarlyResultsTravelBeforeTheCut(t *testing.T) {
	const stripeCount = 4
	for _, acceptedCount := range []int{5, 4} {
		c := newCluster(t, 5, 4, stripeCount)
		c.partChunkCount = earlyPartChunks
		light, table := c.nodes[4], c.newTable(acceptedCount)
		c.reportEarlyStripes(c.newTable(5), true)
		c.RunFor(5 * time.Second)
		if n := c.nodes[0]; len(light.memory) != stripeCount || n.countNotes(gossip.NoteAttestation) != 1 || n.demand.Table != nil {
			t.Fatalf("before the cut the light node has %d of %d parts, and node 0 the notes %v and the demand %+v", len(light.memory), stripeCount, n.notes, n.demand)
		}
		for creator, n := range c.listFullNodes() {
			n.input(0, func() {
				n.ExpectTable(c.Now(), 1, table)
				n.SetCompleteStripes(c.Now(), 1, c.layout.GetPrimaryStripes(genesis.Creator(creator)))
			})
		}
		c.RunFor(5 * time.Second)
		fetchCount := len(light.fetches)
		c.decideRound(0, table, "")
		c.RunFor(5 * time.Second)
		c.requireFinalized(1)
		// Another table costs a second download, which does not wait for the certificate either.
		if expected := stripeCount * earlyPartChunks * (6 - acceptedCount); fetchCount != expected || len(light.fetches) != expected {
			t.Errorf("with %d accepts the light node has made %d calls at the decision and %d in all, expected %d", acceptedCount, fetchCount, len(light.fetches), expected)
		}
	}
}

// Each stripe has exactly the threshold of holders, so without the early attestation of node 0 its stripes would need a substitute.
func TestHolderThatStopsBeforeItsCutHasAttested(t *testing.T) {
	c := newCluster(t, 5, 4, 4)
	table := c.newTable(5)
	c.reportEarlyStripes(table, false)
	c.RunFor(5 * time.Second)
	for _, n := range c.nodes {
		if len(n.fetches) > 0 {
			t.Errorf("node %d has made %d calls for small results before its cut, expected none", n.id, len(n.fetches))
		}
	}
	c.nodes[0].isDown = true
	c.decideRound(0, table, "")
	c.RunFor(5 * time.Second)
	c.requireFinalized(1)
}

func TestNodeThatCutsLateDownloadsTheAnnouncedResults(t *testing.T) {
	c := newCluster(t, 5, 4, 4)
	late, table := c.nodes[3], c.newTable(5)
	c.reportEarlyStripes(table, false)
	for _, n := range c.nodes[:3] {
		n.input(time.Second, func() { n.ExpectTable(c.Now(), 1, table) })
	}
	if c.RunFor(3 * time.Second); len(late.memory) != 4 {
		t.Errorf("the node has %d parts before its cut, expected 4", len(late.memory))
	}
}

func TestEarlyTablesAreBounded(t *testing.T) {
	c := newCluster(t, 10, 4, 4)
	c.partChunkCount = earlyPartChunks
	for acceptedCount := 10; acceptedCount > 3; acceptedCount-- {
		c.reportEarlyStripes(c.newTable(acceptedCount), true)
		c.RunFor(5 * time.Second)
	}
	if count := c.nodes[0].countNotes(gossip.NoteAttestation); count != maxDiscardedPerPrimary+1 {
		t.Errorf("node 0 has attested %d tables, expected %d", count, maxDiscardedPerPrimary+1)
	}
	if count := len(c.nodes[9].fetches); count != 4*earlyPartChunks {
		t.Errorf("a light node has made %d calls, expected %d for the first table", count, 4*earlyPartChunks)
	}
}

func TestEarlyAttestationsLeaveNotesForTheCut(t *testing.T) {
	const stripeCount = 30
	c := newCluster(t, 5, 4, stripeCount)
	n, table := c.nodes[0], c.newTable(5)
	n.OpenRound(c.Now(), c.config, 1, c.layout)
	n.SetSigning(c.Now(), 1, true)
	for count := range stripeCount {
		n.input(0, func() {
			n.SetEarlyStripes(c.Now(), 1, EarlyStripes{Table: table, Complete: availability.GetAllStripes(count + 1), IsFinal: true})
		})
		c.RunFor(time.Second)
	}
	earlyCount := n.countNotes(gossip.NoteAttestation)
	n.input(0, func() { n.ExpectTable(c.Now(), 1, table) })
	if c.RunFor(time.Second); n.countNotes(gossip.NoteAttestation) != earlyCount+1 {
		t.Errorf("the node has %d notes before its cut and %d after it, expected one more", earlyCount, n.countNotes(gossip.NoteAttestation))
	}
}

func TestStripesThatAreCompleteInTurnShareAttestations(t *testing.T) {
	c := newCluster(t, 5, 4, 30)
	n, early := c.nodes[0], EarlyStripes{Table: c.newTable(5)}
	n.OpenRound(c.Now(), c.config, 1, c.layout)
	n.SetSigning(c.Now(), 1, true)
	for stripe := range n.round.primaryStripes.All() {
		early.Complete = early.Complete.With(stripe)
		early.IsFinal = early.Complete == n.round.primaryStripes
		n.input(0, func() { n.SetEarlyStripes(c.Now(), 1, early) })
		if c.RunFor(time.Second); n.round.computed.indexes != early.Complete {
			t.Fatalf("the node has computed the stripes %#x, expected %#x", n.round.computed.indexes, early.Complete)
		}
	}
	if count, attested := n.countNotes(gossip.NoteAttestation), (Attestations{n.round}).ListAttestedStripes()[0]; count != 5 || attested != early.Complete {
		t.Errorf("the node has attested the stripes %#x in %d notes, expected %#x in 5", attested, count, early.Complete)
	}
}

func TestCorrectionsWasteAtMostASecondAggregate(t *testing.T) {
	const stripeCount = 4
	c := newCluster(t, 5, 4, stripeCount)
	c.partChunkCount = earlyPartChunks
	light := c.nodes[4]
	for salt := range byte(10) {
		light.input(0, func() { requireError(t, light.Receive(c.Now(), 0, encodeFalseAnnouncement(1, stripeCount, salt)), "") })
		c.RunFor(time.Second)
	}
	requested := map[Blob]bool{}
	for _, job := range light.fetches {
		requested[job.Blob] = true
	}
	if len(requested) > 2*stripeCount {
		t.Errorf("the node has requested %d parts, expected at most %d", len(requested), 2*stripeCount)
	}
}

func TestLightNodeStepsOnceMoreThanFFullNodesDo(t *testing.T) {
	for deciderCount, expectedSteps := range map[int]int{1: 0, 2: 1} {
		c := newCluster(t, 5, 4, 4)
		c.partChunkCount = minLargePartBytes / ChunkBytes
		table := c.newTable(5)
		c.cutRound(table, 0)
		decision := certificate.NewFirstRoundContext(c.config).NewDecision(table, "", signing.Hash{})
		for _, n := range c.nodes[:deciderCount] {
			n.input(0, func() { n.Decide(c.Now(), decision) })
		}
		c.RunFor(10 * time.Second)
		if c.requireStall(1); c.nodes[4].stepCount != expectedSteps {
			t.Errorf("after %d full nodes the light node has taken %d steps, expected %d", deciderCount, c.nodes[4].stepCount, expectedSteps)
		}
		c.decideRound(0, table, "")
		c.RunFor(10 * time.Second)
		if c.requireFinalized(1); c.nodes[4].stepCount != 1 {
			t.Errorf("the light node has taken %d steps, expected 1", c.nodes[4].stepCount)
		}
	}
}

func TestNodeThatCutsFirstDownloadsFromTheAttesters(t *testing.T) {
	c := newCluster(t, 5, 4, 4)
	first, table := c.nodes[0], c.newTable(5)
	c.reportEarlyStripes(table, false)
	first.input(time.Second, func() { first.ExpectTable(c.Now(), 1, table) })
	if c.RunFor(time.Second + 3*messageDelay); len(first.memory) != 4 {
		t.Errorf("the node has %d parts one round trip after its cut, expected 4", len(first.memory))
	}
}
