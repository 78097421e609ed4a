package aggregation

import (
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/gossip"
	"github.com/jinhollow/jinhollow/signing"
)

// startRoundWithSlowNode decides a round of four full nodes, of which node 3 needs 20 s per chunk. The first downCount nodes stop once they have attested.
func startRoundWithSlowNode(t *testing.T, fragmentCount, downCount int, amendment string) (c *cluster, slow *testNode) {
	c = newFragmentedCluster(t, 4, 4, 4, fragmentCount)
	slow, table := c.nodes[3], c.newTable(4)
	slow.chunkTime = 20 * time.Second
	c.cutRound(table, 0)
	c.RunFor(2 * time.Second)
	for _, n := range c.nodes[:downCount] {
		n.isDown = true
	}
	c.decideRound(0, table, amendment)
	return c, slow
}

func TestSlowNodeSignsTheStatementOfMoreThanFOthers(t *testing.T) {
	for _, fragmentCount := range []int{1, 2} {
		c, slow := startRoundWithSlowNode(t, fragmentCount, 1, "")
		c.RunFor(17 * time.Second)
		c.requireStall(1)
		if c.RunFor(3 * time.Second); c.nodes[1].finalized == nil || slow.stepCount > 0 {
			t.Fatalf("node 1 holds the model %v after %d steps of the slow node, expected a model after none", c.nodes[1].finalized, slow.stepCount)
		}
		c.RunFor(time.Hour)
		c.requireFinalized(1)
	}
}

func TestSlowNodeSignsNoDoubtfulStatement(t *testing.T) {
	signStatement := func(c *cluster, edit func(body []byte), signerCount int) {
		body := append([]byte(nil), c.nodes[2].notes[len(c.nodes[2].notes)-1].Body...)
		edit(body)
		for _, signer := range c.nodes[:signerCount] {
			signer.publishNote(Note{Kind: gossip.NoteModel, Body: body})
		}
	}
	const hashBytes = len(signing.Hash{})
	for name, prepare := range map[string]func(*cluster){
		"f signers":         func(*cluster) {},
		"another decision":  func(c *cluster) { signStatement(c, func(body []byte) { body[0]++ }, 2) },
		"another aggregate": func(c *cluster) { signStatement(c, func(body []byte) { body[2*hashBytes]++ }, 2) },
		"two models": func(c *cluster) {
			signStatement(c, func([]byte) {}, 1)
			signStatement(c, func(body []byte) { body[hashBytes]++ }, 2)
		},
		"own request to skip": func(c *cluster) {
			requireError(t, c.nodes[3].Skip(c.Now(), 1), "")
			signStatement(c, func([]byte) {}, 1)
		},
		"no permission": func(c *cluster) {
			c.nodes[3].SetSigning(c.Now(), 1, false)
			signStatement(c, func([]byte) {}, 1)
		},
	} {
		c, slow := startRoundWithSlowNode(t, 1, 2, "")
		c.RunFor(time.Second)
		prepare(c)
		if c.RunFor(30 * time.Second); slow.countNotes(gossip.NoteModel) > 0 {
			t.Errorf("%s: the slow node has signed a model, expected none", name)
		}
	}
}

// The two signers could be the nodes that the change removes, or stop because the run has ended.
func TestRoundWithAChangeWaitsForAQuorumThatStoresTheAggregate(t *testing.T) {
	amendment, err := genesis.Amendment{Settings: map[string]any{"state": "ended"}}.Encode()
	requireError(t, err, "")
	c, slow := startRoundWithSlowNode(t, 1, 1, string(amendment))
	for c.getOpenRound() == 1 && c.Now() < time.Hour {
		c.RunFor(time.Second)
	}
	if c.getOpenRound() != 2 || slow.stepCount != 1 {
		t.Errorf("round %d is open after %d steps of the slow node, expected round 2 after one", c.getOpenRound(), slow.stepCount)
	}
}
