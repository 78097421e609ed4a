package replica

import (
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/internal/protocol/consensus"
	"github.com/jinhollow/jinhollow/internal/protocol/machine"
	"github.com/jinhollow/jinhollow/signing"
)

// EventKind identifies a step of a round.
type EventKind uint8

// The steps of a round. Catch-up reports only EventDecision and EventModel, and no EventModel for rounds that a checkpoint skips.
const (
	// EventOpen: the node holds the model of the previous round.
	EventOpen EventKind = iota + 1
	// EventPublish: an own header and its payload are durable.
	EventPublish
	// EventDeadline: the node's deadline has passed.
	EventDeadline
	// EventCut: a full node has emitted its layer-0 witness.
	EventCut
	// EventDecision: the decision certificate is durable.
	EventDecision
	// EventModel: the model certificate is durable and the node holds the model.
	EventModel
	// EventDrained: a full node has stopped forwarding the gossip of a finished round.
	EventDrained

	// The following kinds serve only measurements, and may be absent or repeated.

	// EventClosing: the node knows that a quorum has passed its deadline.
	EventClosing
	// EventEndorsements: a full node has audited its active pieces of all awaited updates.
	EventEndorsements
	// EventAttestation: a full node has attested results.
	EventAttestation
	// EventStep: the node has the table and all results, and starts the outer step.
	EventStep
)

// String returns the lowercase name of the step.
func (k EventKind) String() string {
	return [...]string{
		"unknown", "open", "publish", "deadline", "cut", "decision", "model", "drained",
		"closing", "endorsements", "attestation", "step",
	}[k]
}

// Event is a step that the node has taken.
type Event struct {
	Kind  EventKind
	Round uint64
	// Header is set for EventPublish, Decision for EventDecision and ModelHash for EventModel.
	Header    *certificate.Header
	Decision  *certificate.Decision
	ModelHash signing.Hash
	// TimeLeft is the time from an EventDeadline to the expiry of the node's timer. It is negative after a postponement.
	TimeLeft time.Duration
	// Consensus, for reading only, is set for EventDecision and EventDrained if the node has a DAG of the round.
	Consensus *consensus.Round
	// LastHeaderAt is set for EventDecision: when a full node received its last header before the deadline.
	LastHeaderAt machine.Deadline
}

func (r *Replica) emit(event Event) { r.ready.Events = append(r.ready.Events, event) }
