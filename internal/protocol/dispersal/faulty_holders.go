package dispersal

import (
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/lattice"
)

// findFaultyHolders returns the creators that lag whatever they have endorsed: flooders, forkers, and those that have cut early. No correct
// node cuts while most updates are unresolved, unless its grace period is over, so an early cutter will not attest the decided table in time.
// A creator that gossip has lost lags until it reports any progress, so its substitutes start with the first publish.
func (h *holders) findFaultyHolders(now time.Duration) lattice.Bits {
	if h.earlyCutters == nil {
		h.earlyCutters = lattice.NewBits(h.Layout.GetNodeCount())
	}
	graceEnd, _ := h.Consensus.GetGraceEnd()
	timely := h.Consensus.GetTimely()
	isEarly := now < graceEnd-h.timing.Grace()/2 && 2*timely.Without(h.Consensus.GetResolved()).Count() > timely.Count()
	faulty := lattice.NewBits(h.Layout.GetNodeCount())
	for creator, id := range h.Config.FullNodes {
		if isEarly && h.Consensus.HasCut(genesis.Creator(creator)) {
			h.earlyCutters.Add(lattice.Slot(creator))
		}
		isAbsent := h.noted[creator] == 0 && h.Consensus.CountEndorsedPieces(genesis.Creator(creator), h.Layout.GetStripes()) == 0 && h.Consensus.IsLost(genesis.Creator(creator))
		if h.earlyCutters.Has(lattice.Slot(creator)) || h.isFlooder(id) || isAbsent || h.Consensus.IsExcluded(genesis.Creator(creator)) {
			faulty.Add(lattice.Slot(creator))
		}
	}
	return faulty
}
