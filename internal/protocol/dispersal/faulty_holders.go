package dispersal

import (
	"time"

	"github.com/jinhollow/jinhollow/internal/protocol/lattice"
)

// findFaultyHolders returns the creators that lag whatever they have endorsed: flooders, and those that have cut early. No correct
// node cuts while most updates are unresolved, unless its grace period is over, so an early cutter will not attest the decided table in time.
func (r *Round) findFaultyHolders(now time.Duration) lattice.Bits {
	if r.earlyCutters == nil {
		r.earlyCutters = lattice.NewBits(r.Layout.GetNodeCount())
	}
	graceEnd, _ := r.Consensus.GetGraceEnd()
	timely := r.Consensus.GetTimely()
	isEarly := now < graceEnd-r.timing.Grace()/2 && 2*timely.Without(r.Consensus.GetResolved()).Count() > timely.Count()
	faulty := lattice.NewBits(r.Layout.GetNodeCount())
	for creator, id := range r.Config.FullNodes {
		if isEarly && r.Consensus.HasCut(creator) {
			r.earlyCutters.Add(creator)
		}
		if r.earlyCutters.Has(creator) || r.isFlooder(id) {
			faulty.Add(creator)
		}
	}
	return faulty
}
