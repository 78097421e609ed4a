package payload

import (
	"encoding/binary"
	"fmt"
	"time"

	"github.com/jinhollow/jinhollow/internal/protocol/availability"
	"github.com/jinhollow/jinhollow/internal/wire"
	"github.com/jinhollow/jinhollow/signing"
)

// An attestation states the Merkle root of the result of each stripe that a full node computed. It is
// the body of a note, whose signature covers the network, the round and the creator:
//
//	version (1) | stripe set (8) | one root (32) per stripe, in ascending order
const (
	attestationVersion = 1
	// MaxAttestationBytes bounds Output.Attestation.
	MaxAttestationBytes = 1 + 8 + availability.MaxStripeCount*hashBytes
)

// attestations holds the attested roots of one round.
type attestations struct {
	// roots is indexed by stripe and creator. The first root of a creator counts; zero is none.
	roots         [][]signing.Hash
	counts        []map[signing.Hash]int // creators per root, by stripe
	hasAttested   []bool                 // by creator
	attesterCount int

	ownRoots              []signing.Hash // by stripe
	ownStripes, published availability.StripeSet
	unpublishedFor        time.Duration
}

func newAttestations(layout *availability.Layout) attestations {
	a := attestations{
		roots:       make([][]signing.Hash, layout.Count()),
		hasAttested: make([]bool, layout.NodeCount()),
		ownRoots:    make([]signing.Hash, layout.Count()),
	}
	for stripeIndex := range a.roots {
		a.roots[stripeIndex] = make([]signing.Hash, layout.NodeCount())
		a.counts = append(a.counts, map[signing.Hash]int{})
	}
	return a
}

func (a *attestations) addOwn(stripeIndex int, root signing.Hash) {
	if a.ownStripes == a.published {
		a.unpublishedFor = 0
	}
	a.ownRoots[stripeIndex], a.ownStripes = root, a.ownStripes.With(stripeIndex)
}

// publishAttestation outputs the node's attestation if it has a new stripe.
func (r *Round) publishAttestation() {
	a := &r.aggregation
	if a.ownStripes == a.published {
		return
	}
	a.published = a.ownStripes
	body := binary.BigEndian.AppendUint64([]byte{attestationVersion}, uint64(a.ownStripes))
	for stripeIndex := range a.ownStripes.All() {
		body = append(body, a.ownRoots[stripeIndex][:]...)
	}
	r.output.Attestation = body
	r.options.Notify()
	r.recordAttestation(r.creator, a.ownStripes, func(stripeIndex int) signing.Hash { return a.ownRoots[stripeIndex] })
}

// AddAttestation records the body of a note of this round that creator signed. It may be called
// before Aggregate. An error means that creator is faulty.
func (r *Round) AddAttestation(creator int, body []byte) error {
	reader := wire.NewReader(body)
	reader.Version(attestationVersion)
	stripes := availability.StripeSet(reader.Uint64())
	if stripes&^r.layout.Stripes() != 0 {
		reader.Fail("stripe set %#x exceeds the %d stripes", uint64(stripes), r.layout.Count())
	}
	var roots [availability.MaxStripeCount]signing.Hash
	for stripeIndex := range stripes.All() {
		reader.Fill(roots[stripeIndex][:])
	}
	if err := reader.Finish(); err != nil {
		return fmt.Errorf("attestation of creator %d: %w", creator, err)
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.recordAttestation(creator, stripes, func(stripeIndex int) signing.Hash { return roots[stripeIndex] })
	return nil
}

func (r *Round) recordAttestation(creator int, stripes availability.StripeSet, getRoot func(stripeIndex int) signing.Hash) {
	a := &r.aggregation
	if !a.hasAttested[creator] {
		a.hasAttested[creator] = true
		a.attesterCount++
	}
	for stripeIndex := range stripes.All() {
		if a.roots[stripeIndex][creator].IsZero() {
			a.roots[stripeIndex][creator] = getRoot(stripeIndex)
			a.counts[stripeIndex][getRoot(stripeIndex)]++
		}
	}
	if a.isStarted {
		r.fetchAttestedResults(stripes)
	}
}

// findAttestedRoot returns the root that enough holders of a stripe attest, and the depth that this takes.
func (r *Round) findAttestedRoot(stripeIndex int) (root signing.Hash, depth int, ok bool) {
	a := &r.aggregation
	for root, count := range a.counts[stripeIndex] {
		if root.IsZero() || count < r.layout.Threshold(r.layout.MinDepth()) {
			continue
		}
		if depth, ok := r.layout.FindSufficientDepth(stripeIndex, a.matchRoot(stripeIndex, root)); ok {
			return root, depth, true
		}
	}
	return signing.Hash{}, 0, false
}

func (a *attestations) matchRoot(stripeIndex int, root signing.Hash) func(creator int) bool {
	return func(creator int) bool { return !root.IsZero() && a.roots[stripeIndex][creator] == root }
}

// rateAttesters returns each creator's weight in the choice of the root that takeover tries to complete.
// It is zero for a creator that has not attested or contradicts a known result, and highest for one that
// agrees with a known result. A result is known if this node computed it or enough holders attest it.
func (r *Round) rateAttesters() []int {
	a := &r.aggregation
	weights := make([]int, len(a.hasAttested))
	for creator, hasAttested := range a.hasAttested {
		if hasAttested {
			weights[creator] = 1
		}
	}
	for stripeIndex, known := range a.ownRoots {
		if known.IsZero() {
			known, _, _ = r.findAttestedRoot(stripeIndex)
		}
		for creator, root := range a.roots[stripeIndex] {
			switch {
			case known.IsZero() || root.IsZero():
			case root != known:
				weights[creator] = 0
			case weights[creator] != 0:
				weights[creator] = len(weights)
			}
		}
	}
	return weights
}

// findLeadingRoot returns the root whose attesters have the most weight, or zero. If it is wrong, the
// takeover starts with too few holders, and later steps correct that.
func (a *attestations) findLeadingRoot(stripeIndex int, weights []int) (leading signing.Hash) {
	totals := map[signing.Hash]int{}
	for creator, root := range a.roots[stripeIndex] {
		if !root.IsZero() {
			if totals[root] += weights[creator]; totals[root] > totals[leading] {
				leading = root
			}
		}
	}
	return leading
}
