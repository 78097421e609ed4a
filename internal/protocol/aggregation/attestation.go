package aggregation

import (
	"encoding/binary"
	"slices"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/availability"
	"github.com/jinhollow/jinhollow/internal/protocol/gossip"
	"github.com/jinhollow/jinhollow/internal/protocol/lattice"
	"github.com/jinhollow/jinhollow/internal/wire"
	"github.com/jinhollow/jinhollow/signing"
)

// rootSet holds the Merkle roots of some parts of an aggregate. It is encoded as
//
//	index set (8) | one root (32) per index, in ascending order
type rootSet struct {
	indexes availability.StripeSet
	values  [availability.MaxStripeCount]signing.Hash
}

// set adds or replaces the root of a part.
func (r *rootSet) set(index int, root signing.Hash) {
	r.indexes, r.values[index] = r.indexes.With(index), root
}

func (r *rootSet) has(index int, root signing.Hash) bool {
	return r.indexes.Contains(index) && r.values[index] == root
}

// appendSubset appends the encoding of the roots with the given indexes.
func (r *rootSet) appendSubset(data []byte, indexes availability.StripeSet) []byte {
	data = binary.BigEndian.AppendUint64(data, uint64(indexes))
	for index := range indexes.All() {
		data = append(data, r.values[index][:]...)
	}
	return data
}

// read adds the roots that reader holds.
func (r *rootSet) read(reader *wire.Reader) {
	indexes := availability.StripeSet(reader.Uint64())
	r.indexes |= indexes
	for index := range indexes.All() {
		reader.Fill(r.values[index][:])
	}
}

// An attestation states the roots of the results that a full node computed from one set of accepted updates. It is the
// body of a note, whose signature covers the network, the round and the creator:
//
//	version (1) | digest of the accepted updates (32) | rootSet
const attestationVersion = gossip.StripeAttestationTag

type claimKey struct{ acceptedDigest, root signing.Hash }

// claim is one root of one stripe, and the count creators whose latest attestation of that stripe states it.
type claim struct {
	claimKey
	creators lattice.CreatorSet
	count    int
}

// stripeClaims holds the claims of one stripe, at most one per creator. No operation on it scans the small claims.
type stripeClaims struct {
	byKey     map[claimKey]*claim
	byCreator map[genesis.Creator]*claim
	// large holds the claims with as many creators as the least threshold.
	large []*claim
}

// tally holds the attestations of a round.
type tally struct {
	layout  *availability.Layout
	stripes []stripeClaims
	// lastDigests holds the accepted digest of each creator's latest attestation.
	lastDigests []signing.Hash
}

func newTally(layout *availability.Layout) tally {
	t := tally{layout: layout, lastDigests: make([]signing.Hash, layout.GetNodeCount())}
	for range layout.GetStripeCount() {
		t.stripes = append(t.stripes, stripeClaims{byKey: map[claimKey]*claim{}, byCreator: map[genesis.Creator]*claim{}})
	}
	return t
}

// add records an attestation and returns its stripes. It ignores one that is malformed or of another version.
func (t *tally) add(creator genesis.Creator, body []byte) availability.StripeSet {
	var acceptedDigest signing.Hash
	var roots rootSet
	reader := wire.NewReader(body)
	reader.Version(attestationVersion)
	reader.Fill(acceptedDigest[:])
	roots.read(reader)
	if reader.Finish() != nil || roots.indexes&^t.layout.GetStripes() != 0 {
		return 0
	}
	t.lastDigests[creator] = acceptedDigest
	minCount := t.layout.GetThreshold(t.layout.GetMinDepth())
	for stripe := range roots.indexes.All() {
		claims, key := &t.stripes[stripe], claimKey{acceptedDigest, roots.values[stripe]}
		if previous := claims.byCreator[creator]; previous != nil {
			previous.creators.Remove(creator)
			if previous.count--; previous.count == minCount-1 {
				claims.large = slices.DeleteFunc(claims.large, func(c *claim) bool { return c == previous })
			}
			if previous.count == 0 {
				delete(claims.byKey, previous.claimKey)
			}
		}
		current := claims.byKey[key]
		if current == nil {
			current = &claim{claimKey: key, creators: lattice.NewCreatorSet(t.layout.GetNodeCount())}
		}
		claims.byKey[key], claims.byCreator[creator] = current, current
		current.creators.Add(creator)
		if current.count++; current.count == minCount {
			claims.large = append(claims.large, current)
		}
	}
	return roots.indexes
}

// findAttesters returns the creators of a claim, or nil.
func (t *tally) findAttesters(stripe int, acceptedDigest, root signing.Hash) lattice.CreatorSet {
	if c := t.stripes[stripe].byKey[claimKey{acceptedDigest, root}]; c != nil {
		return c.creators
	}
	return nil
}

// findAttestedRoot returns the root that enough holders of stripe computed from the updates with acceptedDigest.
func (t *tally) findAttestedRoot(stripe int, acceptedDigest signing.Hash) (signing.Hash, bool) {
	for _, c := range t.stripes[stripe].large {
		if c.acceptedDigest != acceptedDigest {
			continue
		}
		if _, isEnough := t.layout.FindSufficientDepth(stripe, c.creators.Has); isEnough {
			return c.root, true
		}
	}
	return signing.Hash{}, false
}

// Attestations tells the payload transfer which holders of a round have failed. It implements dispersal.Attestations.
type Attestations struct{ round *round }

// GetAttesters returns the creators whose latest attestation is of the node's table.
func (a Attestations) GetAttesters() lattice.CreatorSet {
	attesters := lattice.NewCreatorSet(a.round.layout.GetNodeCount())
	for creator, digest := range a.round.tally.lastDigests {
		if digest == a.round.acceptedDigest {
			attesters.Add(genesis.Creator(creator))
		}
	}
	return attesters
}

// ListFailedAttesters returns, by stripe, the creators that contradict its most frequent root, or any attested or own root.
func (a Attestations) ListFailedAttesters() []lattice.CreatorSet {
	r := a.round
	failedAttesters, refuted := make([]lattice.CreatorSet, r.layout.GetStripeCount()), lattice.NewCreatorSet(r.layout.GetNodeCount())
	for stripe, claims := range r.tally.stripes {
		failedAttesters[stripe] = lattice.NewCreatorSet(r.layout.GetNodeCount())
		if len(claims.byKey) < 2 {
			continue
		}
		var best *claim
		for _, creator := range r.layout.GetOrder(stripe) {
			if c := claims.byCreator[creator]; c != nil && c.acceptedDigest == r.acceptedDigest {
				if failedAttesters[stripe].Add(creator); best == nil || c.count > best.count {
					best = c
				}
			}
		}
		known := &r.attested
		if !known.indexes.Contains(stripe) {
			known = &r.computed
		}
		if known.indexes.Contains(stripe) {
			failedAttesters[stripe].RemoveAll(r.tally.findAttesters(stripe, r.acceptedDigest, known.values[stripe]))
			refuted.AddAll(failedAttesters[stripe])
		} else if best != nil {
			failedAttesters[stripe].RemoveAll(best.creators)
		}
	}
	for _, creators := range failedAttesters {
		creators.AddAll(refuted)
	}
	return failedAttesters
}
