package node

import (
	"time"

	"github.com/jinhollow/jinhollow/internal/protocol/replica"
)

// Status is a snapshot of a node's state, and Phase the state of its current round.
type (
	Status = replica.Status
	Phase  = replica.Phase
)

// The phases of package replica.
const (
	PhaseCatchingUp       = replica.PhaseCatchingUp
	PhaseWaitingForQuorum = replica.PhaseWaitingForQuorum
	PhaseOpen             = replica.PhaseOpen
	PhaseDeciding         = replica.PhaseDeciding
	PhaseAggregating      = replica.PhaseAggregating
	PhaseStalled          = replica.PhaseStalled
	PhasePaused           = replica.PhasePaused
	PhaseEnded            = replica.PhaseEnded
)

// Traffic holds the cumulative bytes on the wire since the node started.
type Traffic struct {
	PayloadReceived, PayloadSent uint64
	ControlReceived, ControlSent uint64
}

// Timeline holds the local times of one round's steps. A step that the node has
// not observed has the zero time.
type Timeline struct {
	Round                                         uint64
	Open, Publish, Deadline, Cut, Decision, Model time.Time
	EventCount                                    int
	// SyncStart is when the sync began as this node saw it: the deadline if a missing lab made the round wait for it,
	// and otherwise the last header that the node received or published. A light node receives none.
	SyncStart time.Time
}
