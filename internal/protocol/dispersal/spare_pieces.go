package dispersal

import "github.com/jinhollow/jinhollow/internal/update"

// getDeferrableLoad returns the stripes per Mbit/s that a substitute can leave until after the deadline. Holders that restart without
// their pieces meanwhile take one more copy of each stripe from the other two thirds of the nodes, or up to half of the uplinks.
func (r *roundState) getDeferrableLoad() float64 {
	load := reliableLinkShare * float64(r.timing.MaxSubstitutionTime()) / float64(r.estimateTransferTime(1))
	return load - min(r.Layout.GetPrimaryLoad()*3/2/float64(r.Layout.GetReplicationFactor()), load/2)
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
	if !h.needsSparePieces() {
		return
	}
	h.Layout = h.Layout.LimitSubstitutes()
	stripes := h.Layout.SortByRank(h.Layout.GetActiveStripes(h.creator, h.Layout.GetFaultyDepth()), h.creator)
	deferredCount := int(min(h.getDeferrableLoad()*h.Layout.GetCapacity(h.creator), float64(len(stripes))))
	for _, stripe := range stripes[:len(stripes)-deferredCount] {
		h.spareChunks |= h.Geometry.GetPieceChunks(stripe) &^ h.primaryChunks &^ h.auditChunks
	}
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
