package aggregation

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/gossip"
	"github.com/jinhollow/jinhollow/internal/testing/knownbug"
	"github.com/jinhollow/jinhollow/signing"
)

// runInterruptedRound decides a round of an earlier version with 7 full nodes. Before their upgrade, signerCount of them
// signed its skip, or stored its aggregate and signed its model, and the last downCount are down. It returns their statement.
func runInterruptedRound(t *testing.T, version, signerCount, downCount int, isSkip bool) (*cluster, certificate.ModelStatement) {
	c := newCluster(t, 8, 7, 1)
	c.config.Settings.ProtocolVersion = version
	table, part := c.newTable(8), newPart(1, 0, signing.Hash{9})
	signed := certificate.ModelStatement{
		NetworkID: c.config.NetworkID, Round: 1, ModelHash: c.config.Model.InitialHash,
		DecisionDigest: certificate.NewFirstRoundContext(c.config).NewDecision(table, "", signing.Hash{}).Statement.Digest(),
	}
	if !isSkip {
		signed.AggregateRoot, signed.ModelHash = part.Root, signing.Sum(fmt.Append(nil, c.config.Model.InitialHash, part.Root))
	}
	for _, n := range c.listFullNodes()[7-downCount:] {
		n.isDown = true
	}
	c.cutRound(table, c.layout.GetStripes())
	for _, n := range c.nodes[:signerCount] {
		n.stored[part] = true
		n.input(0, func() {
			note := Note{Kind: gossip.NoteModel, Body: gossip.EncodeModelNote(signed)}
			n.AddNotes(c.Now(), 1, []gossip.Note{{Kind: note.Kind, Creator: n.id, Body: note.Body}})
			n.publishNote(note)
		})
	}
	// The other nodes learn of the signatures only after they have requested the skip.
	c.decideRound(gossipDelay/2, table, "")
	c.RunFor(time.Minute)
	return c, signed
}

func TestInterruptedRoundOfAnEarlierVersionFinishesWithoutAnOperator(t *testing.T) {
	for version := 1; version < genesis.ProtocolVersion; version++ {
		for signerCount := range 5 {
			for _, isSkip := range []bool{false, true} {
				t.Run(fmt.Sprintf("version %d, %d signers, isSkip %t", version, signerCount, isSkip), func(t *testing.T) {
					c, signed := runInterruptedRound(t, version, signerCount, 0, isSkip)
					c.requireFinalized(1)
					if actual := c.certified[1]; signerCount <= c.config.FaultBound() && !hasNoAggregate(actual) {
						t.Errorf("%+v is certified, expected the skip", actual)
					} else if signerCount > c.config.FaultBound() && actual != signed {
						t.Errorf("%+v is certified, expected %+v", actual, signed)
					}
				})
			}
		}
	}
}

// See journal/bugs/bug-unpaused-upgrade-needs-offline-nodes.md.
func TestInterruptedRoundWithOneSignerFinishesWhileFNodesAreDown(t *testing.T) {
	knownbug.ExpectFailure(t, "round 1 is not certified", func(t *testing.T) {
		c, _ := runInterruptedRound(t, genesis.ProtocolVersion-1, 1, 2, false)
		c.requireFinalized(1)
	})
}

func TestStalledInterruptedRoundAsksForFurtherFullNodes(t *testing.T) {
	c, _ := runInterruptedRound(t, genesis.ProtocolVersion-1, 1, 2, false)
	if text := c.nodes[1].GetStatus().Explain(c.config); !strings.HasSuffix(text, "start 1 more full nodes with this release") {
		t.Errorf("the explanation is %q, expected the advice to start one more full node", text)
	}
}

func TestRoundOfAnEarlierVersionIsNotRecomputed(t *testing.T) {
	c := newStalledCluster(t, 1, 2, 3, 4)
	c.config.Settings.ProtocolVersion = 3
	requireError(t, c.nodes[0].runCommand((*Machine).Recompute), "can only skip it")
}
