package aggregation

import (
	"fmt"
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/internal/protocol/gossip"
	"github.com/jinhollow/jinhollow/signing"
)

// Before their upgrade, signerCount of 7 full nodes stored the aggregate of a round of version 1 and signed its model.
func TestInterruptedRoundOfVersion1FinishesWithoutAnOperator(t *testing.T) {
	for signerCount := range 5 {
		t.Run(fmt.Sprintf("%d signers", signerCount), func(t *testing.T) {
			c := newCluster(t, 8, 7, 1)
			c.config.Settings.ProtocolVersion = 1
			table, part := c.newTable(8), newPart(1, 0, signing.Hash{9})
			signed := certificate.ModelStatement{
				NetworkID: c.config.NetworkID, Round: 1, AggregateRoot: part.Root,
				DecisionDigest: certificate.NewFirstRoundContext(c.config).NewDecision(table, "", signing.Hash{}).Statement.Digest(),
				ModelHash:      signing.Sum(fmt.Append(nil, c.config.Model.InitialHash, part.Root)),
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
			c.requireFinalized(1)
			if actual := c.certified[1]; signerCount <= c.config.FaultBound() && !hasNoAggregate(actual) {
				t.Errorf("%+v is certified, expected the skip", actual)
			} else if signerCount > c.config.FaultBound() && actual != signed {
				t.Errorf("%+v is certified, expected %+v", actual, signed)
			}
		})
	}
}
