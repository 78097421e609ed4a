package dispersal

import (
	"math"

	"github.com/jinhollow/jinhollow/internal/update"
)

// getDeferrableLoad returns the stripes per Mbit/s that a holder can leave until after the deadline.
func (r *roundState) getDeferrableLoad() float64 {
	return reliableLinkShare * float64(r.timing.MaxSubstitutionTime()) / float64(r.estimateTransferTime(1))
}

// planSpareChunks selects the fewest stripes with which the node, as a substitute for f holders that fail at the deadline, can fetch
// the others in time. Those of lowest rank are the most likely to be needed (journal/exempt-substitutes.md).
func (h *holders) planSpareChunks() {
	maxLoad := h.Layout.GetPrimaryLoad() + h.getDeferrableLoad()
	if h.Layout.GetFaultyLoad() <= maxLoad || !h.Layout.IsDrawn() && h.Layout.ComputeLoadWithoutFastest() <= maxLoad {
		return
	}
	h.Layout = h.Layout.LimitSubstitutes()
	stripes := h.Layout.SortByRank(h.Layout.GetActiveStripes(h.creator, h.Layout.GetFaultyDepth()), h.creator)
	if h.Layout.IsDrawn() {
		count := math.Ceil((h.Layout.GetFaultyLoad() - h.getDeferrableLoad()) * h.Layout.GetCapacity(h.creator))
		stripes = stripes[:min(int(count), len(stripes))]
	}
	for _, stripe := range stripes {
		h.spareChunks |= h.Geometry.GetPieceChunks(stripe) &^ h.primaryChunks &^ h.auditChunks
	}
}

// selectSpareChunks returns spareChunks once the node has its active pieces of most known updates. A holder can fail just before the
// closing, so its substitutes cannot wait for a sign of that.
func (h *holders) selectSpareChunks() update.ChunkSet {
	if h.spareChunks == 0 {
		return 0
	}
	balance := 0
	for index := range h.entries {
		if e := &h.entries[index]; e.state == stateSealed && h.activeChunks&^e.stored == 0 {
			balance++
		} else if e.state == stateSealed {
			balance--
		}
	}
	if balance <= 0 {
		return 0
	}
	return h.spareChunks
}
