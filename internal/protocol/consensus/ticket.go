package consensus

import (
	"encoding/binary"
	"math/bits"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/internal/protocol/dag"
	"github.com/jinhollow/jinhollow/signing"
)

// ownTicket is the node's candidate for the next seed. Smaller tickets have earlier turns, so only a few are published.
type ownTicket struct {
	certificate.Ticket
	output signing.Hash
	// rank is the expected number of smaller tickets.
	rank        int
	publishAt   time.Duration
	isPublished bool
}

// hasBestTicket reports whether the own ticket beats all that the next own event would see. The node may sign.
func (r *Round) hasBestTicket() bool {
	if r.ticket == nil && r.config.HasTicket(r.options.Self, r.options.Round) {
		ticket := r.author.NewTicket(r.options.RoundContext, r.options.Self)
		output := ticket.Output()
		rank, _ := bits.Mul64(binary.BigEndian.Uint64(output[:]), uint64(len(r.followed)))
		r.ticket = &ownTicket{Ticket: ticket, output: output, rank: int(rank), publishAt: r.now + r.timing.TurnDelay(int(rank)+1)}
	}
	return r.ticket != nil && r.graph.IsSmallestTicket(&r.followedView.Vector, r.ticket.output)
}

func (r *Round) isTicketDue() bool {
	return r.hasBestTicket() && !r.ticket.isPublished && r.checkOrArmTimer(r.ticket.publishAt)
}

// fillTicket adds the best ticket to a cut, and to any other event if it is small or its turn has come.
func (r *Round) fillTicket(draft *dag.Draft) {
	if r.hasBestTicket() && (draft.Witness || r.ticket.rank < CarrierCount || r.ticket.publishAt <= r.now) {
		draft.Ticket, r.ticket.isPublished = &r.ticket.Ticket, true
	}
}
