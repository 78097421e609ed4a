package aggregation

import (
	"encoding/binary"
	"slices"

	"github.com/jinhollow/jinhollow/internal/protocol/availability"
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
const attestationVersion = 2

// claim is one root of one stripe, and the creators whose latest attestation of that stripe states it.
type claim struct {
	acceptedDigest, root signing.Hash
	creators             lattice.Bits
}

// tally holds the claims of each stripe, at most one per creator.
type tally struct {
	layout *availability.Layout
	claims [availability.MaxStripeCount][]claim
	// contested holds the stripes that have had two roots for the same accepted updates.
	contested availability.StripeSet
}

// add records an attestation and returns its stripes. It ignores one that is malformed or of another version.
func (t *tally) add(creator int, body []byte) availability.StripeSet {
	var acceptedDigest signing.Hash
	var roots rootSet
	reader := wire.NewReader(body)
	reader.Version(attestationVersion)
	reader.Fill(acceptedDigest[:])
	roots.read(reader)
	if reader.Finish() != nil || roots.indexes&^t.layout.Stripes() != 0 {
		return 0
	}
	for stripe := range roots.indexes.All() {
		t.claims[stripe] = slices.DeleteFunc(t.claims[stripe], func(c claim) bool {
			wasAttester := c.creators.Has(creator)
			c.creators.Remove(creator)
			return wasAttester && c.creators.Count() == 0
		})
		creators := t.findAttesters(stripe, acceptedDigest, roots.values[stripe])
		if creators == nil {
			if slices.ContainsFunc(t.claims[stripe], func(c claim) bool { return c.acceptedDigest == acceptedDigest }) {
				t.contested = t.contested.With(stripe)
			}
			creators = lattice.NewBits(t.layout.NodeCount())
			t.claims[stripe] = append(t.claims[stripe], claim{acceptedDigest, roots.values[stripe], creators})
		}
		creators.Add(creator)
	}
	return roots.indexes
}

// findAttesters returns the creators of a claim, or nil.
func (t *tally) findAttesters(stripe int, acceptedDigest, root signing.Hash) lattice.Bits {
	for index := range t.claims[stripe] {
		if c := &t.claims[stripe][index]; c.root == root && c.acceptedDigest == acceptedDigest {
			return c.creators
		}
	}
	return nil
}

// findAttestedRoot returns the root that enough holders of stripe computed from the updates with acceptedDigest.
func (t *tally) findAttestedRoot(stripe int, acceptedDigest signing.Hash) (signing.Hash, bool) {
	for _, c := range t.claims[stripe] {
		if c.acceptedDigest != acceptedDigest || c.creators.Count() < t.layout.Threshold(t.layout.MinDepth()) {
			continue
		}
		if _, isEnough := t.layout.FindSufficientDepth(stripe, c.creators.Has); isEnough {
			return c.root, true
		}
	}
	return signing.Hash{}, false
}
