package compatibility

import (
	"bytes"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/codec"
	"github.com/jinhollow/jinhollow/internal/model"
	"github.com/jinhollow/jinhollow/internal/protocol/availability"
	"github.com/jinhollow/jinhollow/internal/protocol/voting"
	"github.com/jinhollow/jinhollow/signing"
)

func getVersion(config *genesis.Config) int { return config.Settings.ProtocolVersion }

func getCodecLayout(config *genesis.Config) codec.Layout {
	return availability.GetCodecLayout(config, 1)
}

func newState(config *genesis.Config, weights []float32) *model.State {
	return must(model.NewState(getVersion(config), config.Model.Tensors, weights))
}

func getModelHash(state *model.State) [32]byte { return state.GetHash() }

func aggregateStripe(config *genesis.Config, stripe int, participants []genesis.Participant, contents [][]byte) []byte {
	var pieces []model.Piece
	for index, content := range contents {
		pieces = append(pieces, model.Piece{Participant: participants[index], ReaderAt: bytes.NewReader(content)})
	}
	return must(model.NewRules(config, 1, availability.GetStripeCount(config)).AggregateStripe(stripe, pieces, ""))
}

type chain struct {
	context certificate.RoundContext
	// references is indexed by round.
	references []availability.Reference
}

func newChain(config *genesis.Config) *chain {
	return &chain{certificate.NewFirstRoundContext(config), []availability.Reference{{Config: config}}}
}

func (c *chain) decideRound(table certificate.Table, amendment string, ticketOutput signing.Hash) certificate.Decision {
	decision := c.context.NewDecision(table, amendment, ticketOutput)
	c.references = append(c.references, availability.Reference{Config: c.context.Config, Table: table})
	c.context = c.context.Advance(decision)
	return decision
}

// describeHolders returns what a vote takes from the roster: the holder orders, the thresholds and the ranks.
func (c *chain) describeHolders() (values []any) {
	referenceRound, _ := availability.FindReferenceRound(c.context)
	layout := availability.NewReferencedLayout(c.context, c.references[referenceRound])
	for stripe := range layout.GetStripeCount() {
		values = append(values, layout.GetOrder(stripe))
	}
	for depth := range layout.GetNodeCount() + 1 {
		values = append(values, layout.GetThreshold(depth))
	}
	if getVersion(c.context.Config) > 1 {
		values = append(values, voting.ComputeRanks(c.context, 0), voting.ComputeRanks(c.context, 1))
	}
	return values
}
