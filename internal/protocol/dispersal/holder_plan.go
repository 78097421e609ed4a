package dispersal

import (
	"cmp"
	"slices"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/availability"
	"github.com/jinhollow/jinhollow/internal/update"
)

// A slow creator keeps the stripes that take at most a share loadTolerance longer than the plan.
const loadTolerance = 0.05

// holderPlan says which creator fetches which stripes. It follows from the noted speeds and from who lags, so all nodes derive the same.
type holderPlan struct {
	// measured is the Layout with the capacities that the speeds give.
	measured *availability.Layout
	// activeByCreator holds the primary stripes of each creator and those for which it is a substitute. No other creator relies on it
	// for the stripes in replaced.
	activeByCreator, replaced []availability.StripeSet
	// isPlanOutdated says that a speed or a lag has changed since plannedAt.
	isPlanOutdated bool
	plannedAt      time.Duration
	// activeDepth is the largest depth that any stripe needs.
	activeDepth int
	// activeChunks are the node's primary ones and those for which it is a substitute. deferredChunks are the primary ones that it needs
	// only for its approvals, because it is too slow to hold them.
	activeChunks, deferredChunks update.ChunkSet
}

func (h *holders) planActiveStripes() {
	nodeCount := h.Layout.GetNodeCount()
	h.activeByCreator, h.replaced = h.Layout.ListPrimaryStripes(), make([]availability.StripeSet, nodeCount)
	// Nodes can disagree on whether a creator that makes some progress lags. So it is replaced last, which moves no other stripe.
	isAbsent := make([]bool, nodeCount)
	for creator := range genesis.Creator(nodeCount) {
		isAbsent[creator] = h.isLagging[creator] && h.speeds[creator] == 0 && h.Consensus.CountEndorsedPieces(creator, h.Layout.GetStripes()) == 0
	}
	h.measured = h.Layout.ScaleCapacities(func(creator genesis.Creator) float64 {
		return float64(cmp.Or(h.speeds[creator], fullSpeed)) / float64(fullSpeed)
	})
	h.relieveSlowCreators(h.measured.EstimateLoad(func(creator genesis.Creator) bool { return isAbsent[creator] }))
	h.addSubstitutes(isAbsent)
	if !slices.Equal(isAbsent, h.isLagging) {
		h.addSubstitutes(h.isLagging)
	}
	own := h.activeByCreator[h.creator] &^ h.replaced[h.creator]
	h.activeChunks = h.primaryChunks | h.getChunks(own)
	h.deferredChunks = h.primaryChunks &^ cmp.Or(h.primaryChunks&^h.getChunks(h.replaced[h.creator]), h.primaryChunks)
	h.linkToHolders(own)
}

// relieveSlowCreators replaces each creator for the primary stripes that it cannot fetch at load. It keeps those of lowest rank,
// with which it has begun. The orders of a fixed ring already allow for the declared capacities.
func (h *holders) relieveSlowCreators(load float64) {
	medianMbit := h.findMedian(func(creator genesis.Creator) int { return int(h.measured.GetCapacity(creator)) })
	for index, primary := range h.activeByCreator {
		creator := genesis.Creator(index)
		capacity := h.measured.GetCapacity(creator)
		isSlow := h.speeds[creator] != 0 || h.Layout.IsDrawn() && capacity < float64(medianMbit)
		if maxCount := int((1 + loadTolerance) * load * capacity); isSlow && maxCount < primary.Count() {
			h.replaced[creator] = h.Layout.GetStripes()
			for _, stripe := range h.Layout.SortByRank(primary, creator)[:maxCount] {
				h.replaced[creator] &^= 1 << stripe
			}
		}
	}
}

// addSubstitutes completes the plan without the creators that have failed.
func (h *holders) addSubstitutes(hasFailed []bool) {
	for creator := range hasFailed {
		if hasFailed[creator] {
			h.replaced[creator] = h.Layout.GetStripes()
		}
	}
	isReplaced := func(stripe int, creator genesis.Creator) bool { return h.replaced[creator].Contains(stripe) }
	h.activeByCreator, h.activeDepth = h.measured.AddHolders(h.activeByCreator, h.prefetched, isReplaced)
}

// getKeptChunks returns the primary chunks that are not deferred. There is at least one.
func (h *holders) getKeptChunks() update.ChunkSet { return h.primaryChunks &^ h.deferredChunks }
