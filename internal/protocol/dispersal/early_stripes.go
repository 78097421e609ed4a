package dispersal

import (
	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/internal/protocol/availability"
)

// minEarlyChunkBytes is the chunk size from which an aggregate takes so long to download that EarlyStripes pays (journal/fragments.md).
const minEarlyChunkBytes = 1 << 20

// EarlyStripes are those that a node can aggregate before its cut, for the case that the round accepts every timely update
// that the node has not refused. A slow lab sends its stripes in the same order as all others, so they are complete one by one.
type EarlyStripes struct {
	Table    certificate.Table
	Complete availability.StripeSet
}

func (r *roundState) hasEarlyStripes() bool { return r.Geometry.ChunkBytes >= minEarlyChunkBytes }

func (h *holders) reportEarlyStripes() {
	if h.demand != nil || !h.hasEarlyStripes() {
		return
	}
	timely, stored := h.Consensus.GetTimely(), h.Geometry.GetAllChunks()
	table := make(certificate.Table, len(h.entries))
	for slot := range timely.All() {
		if int(slot) >= len(h.entries) || h.entries[slot].state == stateExcluded {
			continue
		}
		e := &h.entries[slot]
		if stored &= e.stored; !e.hasKey || stored == 0 {
			return
		}
		table[slot] = certificate.Value{Kind: certificate.Accept, PayloadHash: e.id.PayloadHash}
	}
	if complete := h.getWholeStripes(stored); complete&^h.earlyStripes != 0 && len(table.Accepted()) > 0 {
		h.earlyStripes, h.ready.Early = complete, &EarlyStripes{table, complete}
	}
}
