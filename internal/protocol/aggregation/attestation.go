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
}

func newTally(layout *availability.Layout) tally {
	t := tally{layout: layout}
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

// ListAttestedStripes returns, by creator, the stripes whose latest attestation is of the node's table.
func (a Attestations) ListAttestedStripes() []availability.StripeSet {
	attested := make([]availability.StripeSet, a.round.layout.GetNodeCount())
	for stripe, claims := range a.round.tally.stripes {
		for creator, c := range claims.byCreator {
			if c.acceptedDigest == a.round.acceptedDigest {
				attested[creator] = attested[creator].With(stripe)
			}
		}
	}
	return attested
}

// FindFailedAttesters returns the creators that contradict an attested or own root, and few others without which no two attesters
// conflict. Honest ones never conflict with each other, so nodes that know no root yet arrive at the same set (journal/measured-capacities.md).
func (a Attestations) FindFailedAttesters() lattice.CreatorSet {
	r, nodeCount := a.round, a.round.layout.GetNodeCount()
	refuted, conflicts := lattice.NewCreatorSet(nodeCount), make([]lattice.CreatorSet, nodeCount)
	for stripe, claims := range r.tally.stripes {
		if len(claims.byKey) < 2 {
			continue
		}
		known, attesters := &r.attested, lattice.NewCreatorSet(nodeCount)
		if !known.indexes.Contains(stripe) {
			known = &r.computed
		}
		for creator, c := range claims.byCreator {
			if c.acceptedDigest == r.acceptedDigest {
				attesters.Add(creator)
			}
		}
		for creator := range attesters.All() {
			c := claims.byCreator[creator]
			if known.indexes.Contains(stripe) && !known.has(stripe, c.root) {
				refuted.Add(creator)
			}
			others := attesters.Without(c.creators)
			others.AddAll(conflicts[creator])
			conflicts[creator] = others
		}
	}
	return coverConflicts(conflicts, refuted)
}

// coverConflicts returns a minimal vertex cover that includes required. It takes the creators with the most conflicts first.
func coverConflicts(conflicts []lattice.CreatorSet, required lattice.CreatorSet) lattice.CreatorSet {
	cover, counts := required.Clone(), make([]int, len(conflicts))
	for creator, others := range conflicts {
		if others != nil && !cover.Has(genesis.Creator(creator)) {
			counts[creator] = others.Without(cover).Count()
		}
	}
	for slices.Max(counts) > 0 {
		worst := genesis.Creator(slices.Index(counts, slices.Max(counts)))
		cover.Add(worst)
		for other := range conflicts[worst].All() {
			counts[other]--
		}
		counts[worst] = 0
	}
	for creator := range cover.Without(required).All() {
		if conflicts[creator].IsSubset(cover) {
			cover.Remove(creator)
		}
	}
	return cover
}
