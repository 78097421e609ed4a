// Package availability assigns the stripes of an update to full nodes, and defines how many of a
// stripe's holders must endorse a piece or attest a result. It is pure and deterministic.
//
// The full nodes form one pseudo-random ring. With equal capacities the holder order of stripe s starts at ring
// position s*n/S and follows the ring. Every node is therefore an early holder of equally many stripes, and
// nodes that are close on the ring hold the same stripes, so the stripes' meshes share connections.
// capacity.go changes the orders of a fixed ring, and exempt.go and scatterSubstitutes those of a drawn one.
//
// Full nodes are identified by creator index, 0 to n-1.
package availability

import (
	"bytes"
	"cmp"
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/signing"
)

// MaxCoverCount evenly spaced creators include a primary holder of every stripe.
const MaxCoverCount = 32

// Parameters determine a fixed ring.
type Parameters struct {
	Seed        [32]byte // seed of the ring permutation
	NodeCount   int      // number of full nodes, n
	StripeCount int      // 1 to MaxStripeCount; 1 is a flood
	IsSampled   bool     // holder_sampling of protocol version 1, which lowers the thresholds
	// AcceptsAnyHolders is genesis.RuleAnyHolders. Without it, more than 2f+1 ranks need their majority.
	AcceptsAnyHolders bool
}

// Layout is the immutable assignment of stripes to holders. It is safe for concurrent use.
type Layout struct {
	ring       []genesis.Creator
	positions  []int // creator by ring position, and the inverse
	orders     [][]genesis.Creator
	ranks      [][]int // by stripe: creator by rank, and the inverse
	thresholds []int   // indexed by depth, 0 to n
	minDepth   int
	// maxSubstituteDepth bounds the ranks to which FindHolders moves stripes.
	maxSubstituteDepth int
	// regular holds the creators that are not exempt, in ring order. Only they rank within regularDepth.
	regular                      []genesis.Creator
	regularDepth                 int
	auditStripes, primaryStripes []StripeSet // by creator
	isDrawn                      bool
	// capacities are in Mbit/s, by creator. They are 1 in the result of New.
	capacities               []float64
	faultyLoad, balancedLoad float64
	missingLabCount          int
}

// New returns the fixed ring for parameters. It panics if a count is out of range.
func New(parameters Parameters) *Layout {
	prefix := append([]byte("jinhollow/stripe-ring/v1"), parameters.Seed[:]...)
	ring := sortCreators(parameters.NodeCount, func(creator genesis.Creator) signing.Hash {
		return signing.Sum(binary.BigEndian.AppendUint32(prefix, uint32(creator)))
	})
	layout := newLayout(ring, nil, thresholdKey{nodeCount: len(ring), stripeCount: parameters.StripeCount, isSampled: parameters.IsSampled, acceptsAnyHolders: parameters.AcceptsAnyHolders})
	layout.auditStripes, layout.capacities = slices.Clone(layout.primaryStripes), slices.Repeat([]float64{1}, len(ring))
	return layout
}

// newLayout returns a Layout without audit stripes. Its orders follow ring without the exempt creators, and end with those.
func newLayout(ring, exempt []genesis.Creator, key thresholdKey) *Layout {
	if len(ring) < 1 || key.stripeCount < 1 || key.stripeCount > MaxStripeCount {
		panic(fmt.Sprintf("availability: invalid node count %d or stripe count %d", len(ring), key.stripeCount))
	}
	key.exemptCount = len(exempt)
	layout := &Layout{ring: ring, positions: invertPermutation(ring), thresholds: getThresholds(key)}
	if layout.minDepth, layout.maxSubstituteDepth = findMinDepth(layout.thresholds), 2*((len(ring)-1)/3)+1; key.acceptsAnyHolders {
		layout.maxSubstituteDepth = len(ring)
	}
	var regular, last []genesis.Creator
	for _, creator := range ring {
		if slices.Contains(exempt, creator) {
			last = append(last, creator)
		} else {
			regular = append(regular, creator)
		}
	}
	layout.regular, layout.regularDepth, layout.orders = regular, len(regular), make([][]genesis.Creator, key.stripeCount)
	orders := layout.orders
	for stripe := range orders {
		start := stripe * len(regular) / len(orders)
		orders[stripe] = slices.Concat(regular[start:], regular[:start], last)
		if key.securityBits > 0 && !key.isVersion2 {
			copy(orders[stripe], scatterSubstitutes(regular, stripe, key.stripeCount, layout.GetReplicationFactor()))
		}
	}
	layout.setOrders(orders)
	return layout
}

// scatterSubstitutes returns the order of stripe on a drawn ring, which is cut into one segment per stripe. The segments of the primary
// holders follow the ring. The others are scattered, and every other one is reversed, so that the creators which replace a cluster of
// failed holders differ from stripe to stripe. The order depends only on ring positions, so each prefix is still a uniform sample.
func scatterSubstitutes(ring []genesis.Creator, stripe, stripeCount, replicationFactor int) (order []genesis.Creator) {
	primaryCount := min((replicationFactor*stripeCount-1)/len(ring)+1, stripeCount)
	offsets := make([]int, stripeCount)
	for offset := range offsets {
		offsets[offset] = offset
	}
	// 41 is the inverse of 25 modulo 64, so consecutive segments are about 25 apart.
	slices.SortFunc(offsets[primaryCount:], func(a, b int) int { return (a-primaryCount+1)*41%MaxStripeCount - (b-primaryCount+1)*41%MaxStripeCount })
	for index, offset := range offsets {
		segment, start := (stripe+offset)%stripeCount, len(order)
		order = append(order, ring[segment*len(ring)/stripeCount:(segment+1)*len(ring)/stripeCount]...)
		if index >= primaryCount && (index-primaryCount)%2 == 0 {
			slices.Reverse(order[start:])
		}
	}
	return order
}

func (l *Layout) setOrders(orders [][]genesis.Creator) {
	l.orders, l.ranks, l.primaryStripes = orders, nil, make([]StripeSet, len(l.ring))
	for stripe, order := range orders {
		l.ranks = append(l.ranks, invertPermutation(order))
		for _, creator := range order[:l.GetReplicationFactor()] {
			l.primaryStripes[creator] = l.primaryStripes[creator].With(stripe)
		}
	}
}

func invertPermutation(permutation []genesis.Creator) []int {
	inverse := make([]int, len(permutation))
	for index, value := range permutation {
		inverse[value] = index
	}
	return inverse
}

// sortCreators returns the creators in ascending order of computeKey.
func sortCreators(nodeCount int, computeKey func(creator genesis.Creator) signing.Hash) []genesis.Creator {
	keys := make([]signing.Hash, nodeCount)
	ring := make([]genesis.Creator, nodeCount)
	for creator := range genesis.Creator(len(ring)) {
		ring[creator], keys[creator] = creator, computeKey(creator)
	}
	slices.SortFunc(ring, func(a, b genesis.Creator) int { return bytes.Compare(keys[a][:], keys[b][:]) })
	return ring
}

// IsDrawn reports whether the ring was drawn for one round.
func (l *Layout) IsDrawn() bool { return l.isDrawn }

// GetExemptCount returns the number of creators that a drawn ring uses only as substitutes.
func (l *Layout) GetExemptCount() int { return len(l.ring) - len(l.regular) }

// listCandidates returns the creators that can rank within depth in some stripe.
func (l *Layout) listCandidates(depth int) []genesis.Creator {
	if depth <= l.regularDepth {
		return l.regular
	}
	return l.ring
}

// GetMissingLabCount returns the number of labs that were missing in the Reference of a drawn ring, and still have weight.
func (l *Layout) GetMissingLabCount() int { return l.missingLabCount }

// GetReplicationFactor returns the number of holders of each stripe while nothing fails.
func (l *Layout) GetReplicationFactor() int {
	return max(l.minDepth, (len(l.regular)-1)/min(l.GetStripeCount(), MaxCoverCount)+1)
}

// IsPrimaryHolder reports whether creator is within GetReplicationFactor of some stripe. An exempt or very slow creator is not.
func (l *Layout) IsPrimaryHolder(creator genesis.Creator) bool { return l.primaryStripes[creator] != 0 }

// GetPrimaryStripes returns the stripes in which creator is within GetReplicationFactor, or its audit stripes if there are none.
func (l *Layout) GetPrimaryStripes(creator genesis.Creator) StripeSet {
	return cmp.Or(l.primaryStripes[creator], l.auditStripes[creator])
}

// GetAuditStripes returns the stripes by which creator approves or refuses an update. There is at least one.
func (l *Layout) GetAuditStripes(creator genesis.Creator) StripeSet { return l.auditStripes[creator] }

// ComputeLoad returns the largest number of stripes per Mbit/s of a creator's capacity.
func (l *Layout) ComputeLoad(stripes []StripeSet) (load float64) {
	for creator, capacity := range l.capacities {
		load = max(load, float64(stripes[creator].Count())/capacity)
	}
	return load
}

// GetPrimaryLoad returns the stripes per Mbit/s of capacity at the busiest holder while nothing fails.
func (l *Layout) GetPrimaryLoad() float64 { return l.ComputeLoad(l.primaryStripes) }

// GetFaultyLoad returns the stripes per Mbit/s of capacity at the busiest holder if the f fastest creators fail.
// On a fixed ring their substitutes are within GetFaultyDepth.
func (l *Layout) GetFaultyLoad() float64 { return l.faultyLoad }

// GetBalancedLoad is GetFaultyLoad for substitutes of any rank.
func (l *Layout) GetBalancedLoad() float64 { return l.balancedLoad }

// GetMaxFaultyStripes returns about the most stripes that any creator holds if f fail. The depth bounds those of a fast one.
func (l *Layout) GetMaxFaultyStripes() (count float64) {
	depth, load := l.GetFaultyDepth(), l.faultyLoad
	if l.isDrawn {
		// FindHolders moves stripes to twice the depth, and each change of its plan raises the thresholds.
		depth, load = 2*depth, load*5/4
	}
	for creator, capacity := range l.capacities {
		count = max(count, min(load*capacity, float64(l.GetActiveStripes(genesis.Creator(creator), depth).Count())))
	}
	return count
}

// GetFaultyDepth returns the depth that a stripe needs if f creators fail. On a fixed ring those may be adjacent.
// On a drawn ring the result allows for two standard deviations above their expected number among a stripe's holders.
func (l *Layout) GetFaultyDepth() int {
	faultBound := (l.GetNodeCount() - 1) / 3
	for depth := l.minDepth; ; depth++ {
		failedCount := float64(faultBound)
		if l.isDrawn {
			count := float64(len(l.listCandidates(depth)))
			mean := float64(depth*faultBound) / count
			failedCount = min(failedCount, mean+2*math.Sqrt(mean*(1-failedCount/count)*(1-float64(depth)/count)))
		}
		if float64(depth-l.thresholds[depth]) >= failedCount {
			return depth
		}
	}
}

// countFaultyStripes returns the stripes of each holder of a fixed ring if f creators fail and the orders follow the ring.
func (l *Layout) countFaultyStripes() int {
	return (l.GetFaultyDepth()*l.GetStripeCount()-1)/l.GetNodeCount() + 1
}

// GetStripeCount returns the number of stripes.
func (l *Layout) GetStripeCount() int { return len(l.orders) }

// GetNodeCount returns the number of full nodes.
func (l *Layout) GetNodeCount() int { return len(l.positions) }

// GetStripes returns the set of all stripes.
func (l *Layout) GetStripes() StripeSet { return GetAllStripes(l.GetStripeCount()) }

// GetPosition returns the ring position of creator.
func (l *Layout) GetPosition(creator genesis.Creator) int { return l.positions[creator] }

// GetCreatorAt returns the creator at a ring position, which is reduced modulo the node count.
func (l *Layout) GetCreatorAt(position int) genesis.Creator {
	return l.ring[(position%l.GetNodeCount()+l.GetNodeCount())%l.GetNodeCount()]
}

// GetOrder returns all creators in the holder order of stripe. The caller must not modify the slice.
func (l *Layout) GetOrder(stripe int) []genesis.Creator { return l.orders[stripe] }

// GetRank returns the index of creator in Order(stripe).
func (l *Layout) GetRank(stripe int, creator genesis.Creator) int { return l.ranks[stripe][creator] }

// SortByRank returns stripes in ascending order of creator's rank.
func (l *Layout) SortByRank(stripes StripeSet, creator genesis.Creator) []int {
	return slices.SortedStableFunc(stripes.All(), func(a, b int) int { return l.GetRank(a, creator) - l.GetRank(b, creator) })
}

// GetThreshold returns how many of a stripe's first depth holders must agree. The result is greater
// than depth if that depth is not allowed. With one stripe, only depth n is allowed.
func (l *Layout) GetThreshold(depth int) int { return l.thresholds[depth] }

// GetMinDepth returns the smallest allowed depth.
func (l *Layout) GetMinDepth() int { return l.minDepth }

// GetActiveStripes returns the stripes in whose order creator is among the first depth holders.
func (l *Layout) GetActiveStripes(creator genesis.Creator, depth int) StripeSet {
	var active StripeSet
	for stripe := range l.GetStripeCount() {
		if l.GetRank(stripe, creator) < depth {
			active = active.With(stripe)
		}
	}
	return active
}

// FindSufficientDepth returns the smallest depth k such that agrees is true for Threshold(k) of the
// first k holders of stripe. It returns false if there is none. This is the rule for "enough
// endorsements" and for "enough matching attestations".
func (l *Layout) FindSufficientDepth(stripe int, agrees func(creator genesis.Creator) bool) (int, bool) {
	return l.findDepthWithin(stripe, l.GetNodeCount(), agrees)
}

func (l *Layout) findDepthWithin(stripe, maxDepth int, agrees func(creator genesis.Creator) bool) (int, bool) {
	agreeingCount := 0
	for rank, creator := range l.orders[stripe][:maxDepth] {
		if agrees(creator) {
			agreeingCount++
		}
		if agreeingCount >= l.thresholds[rank+1] {
			return rank + 1, true
		}
	}
	return 0, false
}
