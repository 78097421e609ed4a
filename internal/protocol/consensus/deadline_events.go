package consensus

import (
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/lattice"
)

// CountDeadlineEventsWithout returns the number of creators whose deadline event does not see a header of participant.
func (r *Round) CountDeadlineEventsWithout(participant genesis.Participant) (count int) {
	for creator := range genesis.Creator(len(r.followed)) {
		if event := r.graph.GetTip(creator).GetDeadlineEvent(); event != nil && !event.View.AtLeast(lattice.Accept).Has(lattice.Slot(participant)) {
			count++
		}
	}
	return count
}
