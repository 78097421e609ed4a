package aggregation

import (
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/gossip"
)

// newStalledCluster returns four full nodes, of which each has signed the model with its salt, and is then repaired.
func newStalledCluster(t *testing.T, salts ...byte) *cluster {
	c := newCluster(t, 4, 4, 1)
	for id, salt := range salts {
		c.nodes[id].resultSalt = salt
	}
	c.runRound()
	for _, n := range c.nodes {
		n.resultSalt = 0
	}
	return c
}

// runCommand calls Skip or Recompute for round 1, and lets the cluster settle.
func (n *testNode) runCommand(command func(*Machine, time.Duration, uint64) error) (err error) {
	n.input(0, func() { err = command(n.Machine, n.cluster.Now(), 1) })
	n.cluster.RunFor(time.Minute)
	return err
}

// Node 3 is Byzantine: it takes part as a correct node does, and secretly signs every statement.
func TestNoSequenceOfCommandsCertifiesTwoModels(t *testing.T) {
	for seed := range uint64(500) {
		random := rand.New(rand.NewPCG(seed, 0))
		var salts []byte
		for id := range 4 {
			salts = append(salts, byte(min(random.IntN(4), 1)*(id+1)))
		}
		c := newStalledCluster(t, salts...)
		for range 6 {
			n := c.nodes[random.IntN(4)]
			command := []func(time.Duration, uint64) error{n.Skip, n.Recompute}[random.IntN(2)]
			n.input(time.Duration(random.IntN(8))*gossipDelay/2, func() { _ = command(c.Now(), 1) }) // A refusal is safe.
		}
		c.RunFor(time.Minute)
		certifiableCount := 0
		for statement, count := range c.signers {
			isPublic := slices.ContainsFunc(c.nodes[3].notes, func(note Note) bool {
				return slices.Equal(note.Body, gossip.EncodeModelNote(statement))
			})
			if count >= c.config.Quorum() || (!isPublic && count+1 >= c.config.Quorum()) {
				certifiableCount++
			}
		}
		if certifiableCount > 1 {
			t.Fatalf("seed %d: %d statements have a quorum", seed, certifiableCount)
		}
	}
}

func TestSkipAfterWrongSignaturesWaitsForTheOtherSkips(t *testing.T) {
	c := newStalledCluster(t, 1, 2, 3, 4)
	for index, n := range c.nodes {
		if count := c.nodes[0].GetStatus().MissingSkipCount; index > 0 && (count != 4-index || c.nodes[0].countNotes(gossip.NoteModel) != 1) {
			t.Fatalf("after %d skips, node 0 waits for %d and has published %v", index, count, c.nodes[0].notes)
		}
		requireError(t, n.runCommand((*Machine).Skip), "")
	}
	if c.requireFinalized(1); !hasNoAggregate(c.certified[1]) {
		t.Errorf("%+v is certified, expected the skip", c.certified[1])
	}
}

func TestSkipRequestCountsOnlyWithAllStatementsOfItsCreator(t *testing.T) {
	c := newStalledCluster(t, 1, 2, 3, 4)
	n := c.nodes[0]
	requireError(t, n.runCommand((*Machine).Skip), "")
	n.AddNotes(c.Now(), 1, []gossip.Note{
		{Kind: gossip.NoteAttestation, Creator: 1, Body: []byte{skipMessageTag, 0, kindRequest, 0, 1}},
		{Kind: gossip.NoteAttestation, Creator: 2, Body: []byte{skipMessageTag, 0, kindRequest, 0, 2}},
	})
	if count := n.GetStatus().MissingSkipCount; count != 2 {
		t.Errorf("the node waits for %d skips, expected 2", count)
	}
}

// newClusterWithoutPiece returns full nodes that have decided round 1, of which none has all accepted pieces.
func newClusterWithoutPiece(t *testing.T, nodeCount int) *cluster {
	c := newCluster(t, nodeCount, nodeCount, 1)
	c.cutRound(c.newTable(nodeCount), 1)
	c.decideRound(0, c.newTable(nodeCount), "")
	c.RunFor(time.Minute)
	return c
}

// The commands and the piece reach each node at random times, which are closer than the delay of gossip.
func TestRoundFinishesWheneverTheLostPieceReturnsAmongSkips(t *testing.T) {
	skippedCount := 0
	const seedCount = 300
	for seed := range uint64(seedCount) {
		random := rand.New(rand.NewPCG(seed, 0))
		c := newClusterWithoutPiece(t, 4+random.IntN(6))
		for _, n := range c.nodes[:random.IntN(len(c.nodes)+1)] {
			n.input(time.Duration(random.IntN(12))*gossipDelay/2, func() { _ = n.Skip(c.Now(), 1) }) // A node that has signed refuses.
		}
		for _, n := range c.nodes {
			n.input(time.Duration(random.IntN(24))*gossipDelay/2, func() { n.SetCompleteStripes(c.Now(), 1, 1) })
		}
		c.RunFor(time.Minute)
		if c.requireFinalized(1); hasNoAggregate(c.certified[1]) {
			skippedCount++
		}
		for statement, count := range c.signers {
			if statement != c.certified[1] && count+c.config.FaultBound() >= c.config.Quorum() {
				t.Fatalf("seed %d: f more signatures would certify a second statement, which has %d", seed, count)
			}
		}
	}
	if skippedCount == 0 || skippedCount == seedCount {
		t.Errorf("%d of %d rounds were skipped, expected both outcomes", skippedCount, seedCount)
	}
}

func TestSkipResumesAfterWrongSignaturesAndALostPiece(t *testing.T) {
	c := newClusterWithoutPiece(t, 4)
	for index, n := range c.nodes[2:] {
		n.resultSalt = byte(index + 1)
		n.input(0, func() { n.SetCompleteStripes(c.Now(), 1, 1) })
	}
	c.RunFor(time.Minute)
	for _, n := range c.nodes {
		requireError(t, n.runCommand((*Machine).Skip), "")
	}
	if c.requireFinalized(1); !hasNoAggregate(c.certified[1]) {
		t.Errorf("%+v is certified, expected the skip", c.certified[1])
	}
}

// The first two holders of stripe 2 attest it, and lose its result before another node has downloaded it.
func TestEveryNodeNamesAnAttestedStripeThatNoPeerSupplies(t *testing.T) {
	c := newCluster(t, 4, 4, 4)
	c.cutRound(c.newTable(4), c.layout.GetStripes())
	c.decideRound(0, c.newTable(4), "")
	for _, n := range c.nodes {
		complete := c.layout.GetStripes()
		if n.isSilent = c.layout.GetRank(2, genesis.Creator(n.id)) < 2; !n.isSilent {
			complete &^= 1 << 2
		}
		n.input(0, func() { n.SetCompleteStripes(c.Now(), 1, complete) })
	}
	if c.RunFor(3 * time.Second); c.nodes[0].GetStatus().LackingStripes != 0 {
		t.Errorf("status is %+v at the start of the download, expected no LackingStripes", c.nodes[0].GetStatus())
	}
	c.RunFor(12 * time.Second)
	c.requireStall(1)
	for _, id := range c.layout.GetOrder(2)[2:] {
		if text := c.nodes[id].GetStatus().Explain(c.config); !strings.Contains(text, "stripes [2]") {
			t.Errorf("node %d has the stall reason %q, expected it to name stripe 2", id, text)
		}
	}
}
