package consensus

import (
	"slices"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/internal/protocol/lattice"
)

// submission is a header that came through AddHeader.
type submission struct {
	header      certificate.Header
	submittedAt time.Duration
}

// reportDelayedHeaders reports each submitted header, once, that waits for an own event beyond MaxHeaderDelay. Faulty labs
// can use up the tokens and the event budget of chosen nodes, and a node in standby emits no event.
func (o *outbox) reportDelayedHeaders() {
	o.uncarried = slices.DeleteFunc(o.uncarried, func(s submission) bool {
		slot := lattice.Slot(s.header.Participant)
		if !o.schedule.fetchable.Has(slot) || o.followedView.AtLeast(lattice.Accept).Has(slot) {
			return true
		}
		timeout := s.submittedAt + o.timing.MaxHeaderDelay()
		isDelayed := o.now+o.buffer.GetOwnEventDelay(o.now, o.self) > timeout || o.checkOrArmTimer(timeout)
		if isDelayed {
			o.ready.DelayedHeaders = append(o.ready.DelayedHeaders, s.header)
		}
		return isDelayed
	})
}
