package dispersal

import (
	"cmp"
	"slices"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/availability"
	"github.com/jinhollow/jinhollow/internal/update"
)

// A round has two plans. The first rests on the speeds at the start of the transfer, and the second on those of its first half. That one
// only adds substitutes, because balancing again would move the stripes that they have begun. See journal/measured-capacities.md.
const planCount = 2

// A slow creator keeps its stripes if they take at most a share loadTolerance longer than the plan, or one HolderTimeout, in which
// substitutes would only start.
const loadTolerance = 0.15

// holderPlan says which creator fetches which stripes. It follows from the noted speeds and from who lags, so all nodes derive the same.
type holderPlan struct {
	// measured is the Layout with the capacities that the speeds give.
	measured *availability.Layout
	// activeByCreator holds the primary stripes of each creator and those for which it is a substitute. No other creator relies on it
	// for the stripes in replaced.
	activeByCreator, replaced []availability.StripeSet
	// planDuration is the estimated time of the transfer.
	planDuration time.Duration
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
		isAbsent[creator] = h.isLagging[creator] && h.speeds[creator][0] == 0 && h.Consensus.CountEndorsedPieces(creator, h.Layout.GetStripes()) == 0
	}
	for planIndex := range planCount {
		h.measured = h.Layout.ScaleCapacities(func(creator genesis.Creator) float64 {
			return float64(h.getSpeed(creator, planIndex)) / float64(fullSpeed)
		})
		load := h.measured.EstimateLoad(func(creator genesis.Creator) bool { return isAbsent[creator] })
		h.planDuration = h.estimateTransferTime(load)
		for creator := range genesis.Creator(nodeCount) {
			if h.speeds[creator][planIndex] != 0 {
				h.relieveCreator(creator, load*h.measured.GetCapacity(creator), planIndex)
			}
		}
		h.addSubstitutes(isAbsent)
	}
	if !slices.Equal(isAbsent, h.isLagging) {
		h.addSubstitutes(h.isLagging)
	}
	own := h.activeByCreator[h.creator] &^ h.replaced[h.creator]
	h.activeChunks = h.primaryChunks | h.getChunks(own)
	h.deferredChunks = h.primaryChunks &^ cmp.Or(h.primaryChunks&^h.getChunks(h.replaced[h.creator]), h.primaryChunks)
	h.linkToHolders(own)
}

// relieveCreator replaces creator for all but its stripes of lowest rank, if it has far more than maxCount.
func (h *holders) relieveCreator(creator genesis.Creator, maxCount float64, planIndex int) {
	kept := h.activeByCreator[creator] &^ h.replaced[creator]
	timeoutShare := float64(h.timing.HolderTimeout()) / float64(max(h.planDuration, 1))
	if float64(kept.Count()) <= (1+max(loadTolerance, timeoutShare))*maxCount {
		return
	}
	// Until the plan, a share of the time has gone into all its stripes alike: about two HolderTimeouts until the first, and half until the second.
	elapsedShare := 0.5
	if planIndex == 0 {
		elapsedShare = min(2*timeoutShare, elapsedShare)
	}
	maxCount *= (1 - elapsedShare) / (1 - elapsedShare*maxCount/float64(kept.Count()))
	h.replaced[creator] = h.Layout.GetStripes()
	for _, stripe := range h.Layout.SortByRank(kept, creator)[:int(maxCount)] {
		h.replaced[creator] &^= 1 << stripe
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
	h.activeByCreator, h.activeDepth = h.measured.AddHolders(h.activeByCreator, make([]availability.StripeSet, len(hasFailed)), isReplaced)
}

// getKeptChunks returns the primary chunks that are not deferred. There is at least one.
func (h *holders) getKeptChunks() update.ChunkSet { return h.primaryChunks &^ h.deferredChunks }
