package dispersal

import (
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/availability"
	"github.com/jinhollow/jinhollow/internal/update"
)

// getDeferrableLoad returns the stripes per Mbit/s that a substitute can leave until after the deadline. Holders that restart without
// their pieces meanwhile take one more copy of each stripe from the other two thirds of the nodes, or up to half of the uplinks.
func (r *roundState) getDeferrableLoad() float64 {
	load := reliableLinkShare * float64(r.timing.MaxSubstitutionTime()) / float64(r.estimateTransferTime(1))
	return load - min(r.Layout.GetPrimaryLoad()*3/2/float64(r.Layout.GetReplicationFactor()), load/2)
}

// getPrefetchLoad returns the stripes per Mbit/s for which the advice leaves time before the deadline, if needsSparePieces is true.
func (r *roundState) getPrefetchLoad() float64 {
	return r.Layout.GetFaultyLoad() - r.getDeferrableLoad()
}

// needsSparePieces reports whether the substitutes for f holders that fail at the deadline would be late without any.
func (r *roundState) needsSparePieces() bool {
	return r.Layout.GetBalancedLoad() > r.Layout.GetPrimaryLoad()+r.getDeferrableLoad()
}

// NeedsSparePieces reports whether the full nodes of a round fetch pieces for which they are needed only if other holders fail.
func NeedsSparePieces(options RoundOptions) bool { return newUnopenedState(options).needsSparePieces() }

// planSpareChunks selects the stripes for which the node may be a substitute, except as many as it can defer. Those of lowest rank are
// the most likely to be needed (journal/exempt-substitutes.md).
func (h *holders) planSpareChunks() {
	if h.prefetched = make([]availability.StripeSet, h.Layout.GetNodeCount()); !h.needsSparePieces() {
		return
	}
	h.Layout = h.Layout.LimitSubstitutes()
	depth := h.Layout.GetFaultyDepth()
	for creator := range genesis.Creator(len(h.prefetched)) {
		stripes := h.Layout.SortByRank(h.Layout.GetActiveStripes(creator, depth), creator)
		for _, stripe := range stripes[:min(int(h.getPrefetchLoad()*h.Layout.GetCapacity(creator)), h.countSpareStripes(creator, len(stripes)))] {
			h.prefetched[creator] = h.prefetched[creator].With(stripe)
		}
	}
	stripes := h.Layout.SortByRank(h.Layout.GetActiveStripes(h.creator, depth), h.creator)
	for _, stripe := range stripes[:h.countSpareStripes(h.creator, len(stripes))] {
		h.spareChunks |= h.Geometry.GetPieceChunks(stripe) &^ h.primaryChunks &^ h.auditChunks
	}
}

// countSpareStripes returns how many of candidateCount stripes creator cannot defer.
func (h *holders) countSpareStripes(creator genesis.Creator, candidateCount int) int {
	return candidateCount - int(min(h.getDeferrableLoad()*h.Layout.GetCapacity(creator), float64(candidateCount)))
}

// selectSpareChunks returns spareChunks once the node has its active pieces of most known updates, and the median holder has about as
// many, so that they delay no needed piece. A holder can fail just before the closing, so its substitutes cannot wait for a sign of that.
func (h *holders) selectSpareChunks() update.ChunkSet {
	if h.spareChunks == 0 {
		return 0
	}
	sealedCount, completeCount := 0, 0
	for index := range h.entries {
		if e := &h.entries[index]; e.state == stateSealed {
			if sealedCount++; h.activeChunks&^e.stored == 0 {
				completeCount++
			}
		}
	}
	isAhead := h.isTransferLong && completeCount > h.samples[len(h.samples)-1].medianStoredCount+h.getNoteStep()
	if 2*completeCount <= sealedCount || isAhead {
		return 0
	}
	return h.spareChunks
}
