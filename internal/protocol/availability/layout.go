// Package availability assigns the stripes of an update to full nodes, and defines how many of a
// stripe's holders must endorse a piece or attest a result. It is pure and deterministic.
//
// The full nodes form one pseudo-random ring. The holder order of stripe s starts at ring position
// s*n/S and follows the ring. Every node is therefore an early holder of equally many stripes, and
// nodes that are close on the ring hold the same stripes, so the stripes' meshes share connections.
//
// Full nodes are identified by creator index, 0 to n-1.
package availability

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/jinhollow/jinhollow/signing"
)

// MaxCoverCount evenly spaced creators include a sure holder of every stripe.
const MaxCoverCount = 32

// Parameters determine a fixed ring.
type Parameters struct {
	Seed        [32]byte // seed of the ring permutation
	NodeCount   int      // number of full nodes, n
	StripeCount int      // 1 to MaxStripeCount; 1 is a flood
}

// Layout is the immutable assignment of stripes to holders. It is safe for concurrent use.
type Layout struct {
	stripeCount int
	ring        []int // creator at each ring position, stored twice so that each order is a subslice
	positions   []int // ring position of each creator
	thresholds  []int // indexed by depth, 0 to n
	minDepth    int
	homeStripes []int // by creator; nil on a fixed ring
}

// New returns the fixed ring for parameters. It panics if a count is out of range.
func New(parameters Parameters) *Layout {
	prefix := append([]byte("jinhollow/stripe-ring/v1"), parameters.Seed[:]...)
	ring := sortCreators(parameters.NodeCount, func(creator int) signing.Hash {
		return signing.Sum(binary.BigEndian.AppendUint32(prefix, uint32(creator)))
	})
	return newLayout(ring, parameters.StripeCount, 0)
}

func newLayout(ring []int, stripeCount, securityBits int) *Layout {
	if len(ring) < 1 || stripeCount < 1 || stripeCount > MaxStripeCount {
		panic(fmt.Sprintf("availability: invalid node count %d or stripe count %d", len(ring), stripeCount))
	}
	layout := &Layout{
		stripeCount: stripeCount,
		ring:        slices.Concat(ring, ring),
		positions:   make([]int, len(ring)),
		thresholds:  getThresholds(thresholdKey{len(ring), stripeCount, securityBits}),
	}
	for position, creator := range ring {
		layout.positions[creator] = position
	}
	layout.minDepth = findMinDepth(layout.thresholds)
	return layout
}

// sortCreators returns the creators in ascending order of computeKey.
func sortCreators(nodeCount int, computeKey func(creator int) signing.Hash) []int {
	keys := make([]signing.Hash, nodeCount)
	ring := make([]int, nodeCount)
	for creator := range ring {
		ring[creator], keys[creator] = creator, computeKey(creator)
	}
	slices.SortFunc(ring, func(a, b int) int { return bytes.Compare(keys[a][:], keys[b][:]) })
	return ring
}

// IsDrawn reports whether the ring was drawn for one round.
func (l *Layout) IsDrawn() bool { return l.homeStripes != nil }

// SureDepth returns the number of holders of each stripe while nothing fails. Every creator is among them for some stripe.
func (l *Layout) SureDepth() int {
	return max(l.minDepth, (l.NodeCount()-1)/min(l.stripeCount, MaxCoverCount)+1)
}

// FaultyDepth returns the depth that is enough if f creators fail. On a fixed ring they may be adjacent. On a drawn
// ring the result allows for 3/8 of a stripe's holders.
func (l *Layout) FaultyDepth() int {
	depth, faultBound := l.minDepth, (l.NodeCount()-1)/3
	for depth-faultBound < l.thresholds[depth] && !(l.IsDrawn() && 5*depth >= 8*l.thresholds[depth]) {
		depth++
	}
	return depth
}

// SureStripes returns the stripes that creator holds while nothing fails.
func (l *Layout) SureStripes(creator int) StripeSet { return l.HeldStripes(creator, l.SureDepth()) }

// HomeStripes returns the stripes by which creator approves or refuses an update. There is at least one.
func (l *Layout) HomeStripes(creator int) StripeSet {
	if l.IsDrawn() {
		return StripeSet(0).With(l.homeStripes[creator])
	}
	return l.SureStripes(creator)
}

// Count returns the number of stripes.
func (l *Layout) Count() int { return l.stripeCount }

// NodeCount returns the number of full nodes.
func (l *Layout) NodeCount() int { return len(l.positions) }

// Stripes returns the set of all stripes.
func (l *Layout) Stripes() StripeSet { return GetAllStripes(l.stripeCount) }

// Position returns the ring position of creator.
func (l *Layout) Position(creator int) int { return l.positions[creator] }

// CreatorAt returns the creator at a ring position, which is reduced modulo the node count.
func (l *Layout) CreatorAt(position int) int {
	return l.ring[position%l.NodeCount()+l.NodeCount()]
}

func (l *Layout) startPosition(stripe int) int { return stripe * l.NodeCount() / l.stripeCount }

// Order returns all creators in the holder order of stripe. The caller must not modify the slice.
func (l *Layout) Order(stripe int) []int {
	start := l.startPosition(stripe)
	return l.ring[start : start+l.NodeCount() : start+l.NodeCount()]
}

// Rank returns the index of creator in Order(stripe).
func (l *Layout) Rank(stripe, creator int) int {
	return (l.positions[creator] - l.startPosition(stripe) + l.NodeCount()) % l.NodeCount()
}

// SortByRank returns stripes in ascending order of creator's rank.
func (l *Layout) SortByRank(stripes StripeSet, creator int) []int {
	return slices.SortedStableFunc(stripes.All(), func(a, b int) int { return l.Rank(a, creator) - l.Rank(b, creator) })
}

// Threshold returns how many of a stripe's first depth holders must agree. The result is greater
// than depth if that depth is not allowed. With one stripe, only depth n is allowed.
func (l *Layout) Threshold(depth int) int { return l.thresholds[depth] }

// MinDepth returns the smallest allowed depth.
func (l *Layout) MinDepth() int { return l.minDepth }

// HeldStripes returns the stripes in whose order creator is among the first depth holders.
func (l *Layout) HeldStripes(creator, depth int) StripeSet {
	var held StripeSet
	for stripe := range l.stripeCount {
		if l.Rank(stripe, creator) < depth {
			held = held.With(stripe)
		}
	}
	return held
}

// FindSufficientDepth returns the smallest depth k such that agrees is true for Threshold(k) of the
// first k holders of stripe. It returns false if there is none. This is the rule for "enough
// endorsements" and for "enough matching attestations".
func (l *Layout) FindSufficientDepth(stripe int, agrees func(creator int) bool) (int, bool) {
	agreeingCount := 0
	for rank, creator := range l.Order(stripe) {
		if agrees(creator) {
			agreeingCount++
		}
		if agreeingCount >= l.thresholds[rank+1] {
			return rank + 1, true
		}
	}
	return 0, false
}
