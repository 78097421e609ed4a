package node

import (
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/internal/protocol/replica"
	"github.com/jinhollow/jinhollow/signing"
)

// EventKind identifies a step of a round.
type EventKind = replica.EventKind

// The steps of package replica that an observer is told.
const (
	EventOpen     = replica.EventOpen
	EventPublish  = replica.EventPublish
	EventDeadline = replica.EventDeadline
	EventCut      = replica.EventCut
	EventDecision = replica.EventDecision
	EventModel    = replica.EventModel
)

// Event is the argument of Options.Observer.
type Event struct {
	Kind  EventKind
	Round uint64
	Time  time.Time
	// Header and Pieces are set for EventPublish. Pieces must not be modified.
	Header *certificate.Header
	Pieces [][]byte
	// TimeLeft is the time from an EventDeadline to the expiry of the node's timer. It is negative after a postponement.
	TimeLeft time.Duration
	// Decision and EventCount are set for EventDecision. EventCount is the size
	// of the local DAG, and 0 if the node had none for the round.
	Decision   *certificate.Decision
	EventCount int
	// ModelHash is set for EventModel.
	ModelHash signing.Hash
}
