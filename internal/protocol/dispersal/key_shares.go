package dispersal

import (
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/availability"
	"github.com/jinhollow/jinhollow/internal/update"
)

// IsUploaded reports whether neighbours have announced all of the own payload.
func (r *Round) IsUploaded() bool {
	return r.publisher.publication != nil && !r.publisher.isUploading()
}

// GetStoredStripes returns the stripes of which the node stores the piece of payload id. id may be any peer's input.
func (r *Round) GetStoredStripes(id update.ID) availability.StripeSet {
	if int(id.Participant) >= len(r.entries) || r.entries[id.Participant].id != id {
		return 0
	}
	return r.getWholeStripes(r.entries[id.Participant].stored)
}

// ExpectKey says that the holders of lab's share list can now reconstruct its key, which then needs time to spread.
func (r *Round) ExpectKey(lab genesis.Participant) {
	r.deliveries.waits.ExtendWait(lab, r.timing.HolderTimeout()+r.timing.ProcessingDelay)
}
