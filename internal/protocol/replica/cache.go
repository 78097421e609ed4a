package replica

import (
	"slices"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/availability"
	"github.com/jinhollow/jinhollow/internal/protocol/catchup"
	"github.com/jinhollow/jinhollow/internal/protocol/dag"
	"github.com/jinhollow/jinhollow/internal/protocol/gossip"
	"github.com/jinhollow/jinhollow/internal/update"
	"github.com/jinhollow/jinhollow/signing"
)

// maxCachedValues covers the rounds or configurations in which the replicas of one network are at one time.
const maxCachedValues = 4

// Cache holds values that all replicas of a network compute alike, so that those of a simulation compute each once.
// Its zero value is empty. It is not safe for concurrent use.
type Cache struct {
	// Signatures is optional.
	Signatures *dag.SignatureCache

	topologies            recentValues[signing.Hash, *gossip.Topology]
	geometries            recentValues[fragmentKey, *update.Geometry]
	layouts, fixedLayouts recentValues[signing.Hash, *availability.Layout]
}

// GetTopology returns the base gossip graph of config.
func (c *Cache) GetTopology(config *genesis.Config) *gossip.Topology {
	return c.topologies.getOrCompute(config.Digest, func() *gossip.Topology { return gossip.NewTopology(config) })
}

type fragmentKey struct {
	configDigest  signing.Hash
	fragmentIndex int
}

// GetGeometry returns the chunks of an update of a round under config.
func (c *Cache) GetGeometry(config *genesis.Config, round uint64) *update.Geometry {
	key := fragmentKey{config.Digest, config.FragmentIndex(round)}
	return c.geometries.getOrCompute(key, func() *update.Geometry { return update.NewGeometry(availability.GetCodecLayout(config, round)) })
}

// GetFixedLayout returns the fixed ring of config.
func (c *Cache) GetFixedLayout(config *genesis.Config) *availability.Layout {
	return c.fixedLayouts.getOrCompute(config.Digest, func() *availability.Layout { return availability.NewLayout(config) })
}

// GetLayout returns the holders of round. It fails while store lacks the decision that determines the exempt nodes.
func (c *Cache) GetLayout(round certificate.RoundContext, store catchup.Store) (*availability.Layout, error) {
	var reference availability.Reference
	if number, isNeeded := availability.FindReferenceRound(round); isNeeded {
		if reference.Config = store.GetConfig(max(number, 1)); number > 0 {
			decision, err := store.GetDecision(number)
			if err != nil {
				return nil, err
			}
			reference.Table = decision.Table
		}
	}
	return c.layouts.getOrCompute(round.PreviousDigest, func() *availability.Layout { return availability.NewReferencedLayout(round, reference) }), nil
}

type recentValues[K comparable, V any] struct {
	keys   []K
	values []V
}

func (r *recentValues[K, V]) getOrCompute(key K, compute func() V) V {
	if index := slices.Index(r.keys, key); index >= 0 {
		return r.values[index]
	}
	value, start := compute(), max(len(r.keys)+1-maxCachedValues, 0)
	r.keys, r.values = append(r.keys[start:], key), append(r.values[start:], value)
	return value
}
