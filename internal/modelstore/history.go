package modelstore

import (
	"fmt"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/chain"
	"github.com/jinhollow/jinhollow/internal/merkle"
	"github.com/jinhollow/jinhollow/internal/protocol/aggregation"
)

// History implements aggregation.History.
type History struct{ Chain *chain.Chain }

// GetConfig returns the config of round.
func (h History) GetConfig(round uint64) *genesis.Config { return h.Chain.GetHead().GetConfig(round) }

// GetModel returns the certified model statement of round.
func (h History) GetModel(round uint64) (certificate.ModelStatement, error) {
	if round == 0 {
		return aggregation.GetInitialStatement(h.GetConfig(0)), nil
	}
	certified, err := h.Chain.GetArchive().GetModel(round)
	if err != nil {
		return certificate.ModelStatement{}, fmt.Errorf("read the model certificate of round %d: %w", round, err)
	}
	return certified.Statement, nil
}

// GetBlobSize returns the bytes of id.
func (h History) GetBlobSize(id aggregation.Blob) int64 { return h.getLayout(id).Size }

func (h History) getLayout(id aggregation.Blob) merkle.Blob {
	return GetLayout(h.GetConfig(id.Round), id)
}
