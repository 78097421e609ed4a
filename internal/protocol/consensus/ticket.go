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
func (o *outbox) hasBestTicket() bool {
	if o.ticket == nil && o.config.HasTicket(o.options.Self, o.options.Round) {
		ticket := o.author.NewTicket(o.options.RoundContext, o.options.Self)
		output := ticket.Output()
		rank, _ := bits.Mul64(binary.BigEndian.Uint64(output[:]), uint64(len(o.followed)))
		o.ticket = &ownTicket{Ticket: ticket, output: output, rank: int(rank), publishAt: o.now + o.timing.TurnDelay(int(rank)+1)}
	}
	return o.ticket != nil && o.graph.IsSmallestTicket(&o.followedView.Vector, o.ticket.output)
}

func (o *outbox) isTicketDue() bool {
	return o.hasBestTicket() && !o.ticket.isPublished && o.checkOrArmTimer(o.ticket.publishAt)
}

// fillTicket adds the best ticket to a cut, and to any other event if it is small or its turn has come.
func (o *outbox) fillTicket(draft *dag.Draft) {
	if o.hasBestTicket() && (draft.Witness || o.ticket.rank < CarrierCount || o.ticket.publishAt <= o.now) {
		draft.Ticket, o.ticket.isPublished = &o.ticket.Ticket, true
	}
}
