package modelstore

import (
	"bytes"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/merkle"
	"github.com/jinhollow/jinhollow/internal/model"
	"github.com/jinhollow/jinhollow/internal/protocol/aggregation"
	"github.com/jinhollow/jinhollow/internal/protocol/availability"
	"github.com/jinhollow/jinhollow/signing"
)

// GetLayout returns the size and hashing of a blob of a round in which config is in force.
func GetLayout(config *genesis.Config, id aggregation.Blob) merkle.Blob {
	switch id.Kind {
	case aggregation.BlobCheckpoint:
		return model.GetCheckpointBlob(config, id.Round, config.Fragments()[id.Index])
	case aggregation.BlobManifest:
		return aggregation.GetManifestLayout(config, id.Round)
	}
	layout := merkle.Blob{Context: signing.NewMessage("aggregate", config.NetworkID).Uint64(id.Round), ChunkSize: aggregation.ChunkBytes}
	if aggregation.GetPartCount(config) > 1 {
		layout.Context = signing.NewMessage("stripe-result", config.NetworkID).Uint64(id.Round).Uint32(uint32(id.Index))
	}
	rules := newRules(config, id.Round)
	for stripe := range getPartStripes(config, int(id.Index)).All() {
		layout.Size += int64(rules.GetResultSize(stripe))
	}
	return layout
}

// GetAggregateSize returns the bytes of the aggregate of a round in which config is in force.
func GetAggregateSize(config *genesis.Config, round uint64) (size int64) {
	rules := newRules(config, round)
	for stripe := range availability.GetStripeCount(config) {
		size += int64(rules.GetResultSize(stripe))
	}
	return size
}

// getPartStripes returns the stripes whose results form one part of an aggregate.
func getPartStripes(config *genesis.Config, index int) availability.StripeSet {
	if aggregation.GetPartCount(config) == 1 {
		return availability.GetAllStripes(availability.GetStripeCount(config))
	}
	return availability.StripeSet(0).With(index)
}

// splitResults returns the stripes' results in the aggregate of round, which is the concatenation of segments. Each holds whole results.
func splitResults(config *genesis.Config, round uint64, segments ...[]byte) (results [][]byte) {
	rules := newRules(config, round)
	for _, segment := range segments {
		for len(segment) > 0 {
			size := rules.GetResultSize(len(results))
			results, segment = append(results, segment[:size]), segment[size:]
		}
	}
	return results
}

// migrateState converts state to the format of config, which is all that a round without updates does.
func migrateState(state *model.State, config *genesis.Config) error {
	rules := newRules(config, config.FirstRound)
	results := make([][]byte, availability.GetStripeCount(config))
	for stripe := range results {
		var err error
		if results[stripe], err = rules.AggregateStripe(stripe, nil, ""); err != nil {
			return err
		}
	}
	return state.Apply(results, model.NewStep(config, nil))
}

// segmentReader reads the concatenation of segments, each of which holds whole results. No read spans two.
type segmentReader [][]byte

func (r segmentReader) ReadAt(buffer []byte, offset int64) (int, error) {
	for ; len(r) > 1 && offset >= int64(len(r[0])); r = r[1:] {
		offset -= int64(len(r[0]))
	}
	return bytes.NewReader(r[0]).ReadAt(buffer, offset)
}

func newRules(config *genesis.Config, round uint64) model.Rules {
	return model.NewRules(config, round, availability.GetStripeCount(config))
}
