package replica

import (
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/aggregation"
	"github.com/jinhollow/jinhollow/internal/protocol/machine"
	"github.com/jinhollow/jinhollow/signing"
)

// Phase is the state of a node's current round.
type Phase string

// The phases of a round. A node that is not current is in PhaseCatchingUp, PhaseWaitingForQuorum or PhaseStalled.
const (
	PhaseCatchingUp       Phase = "catching_up"
	PhaseWaitingForQuorum Phase = "waiting_for_quorum"
	PhaseOpen             Phase = "open"
	PhaseDeciding         Phase = "deciding"
	PhaseAggregating      Phase = "aggregating"
	PhaseStalled          Phase = "stalled"
	PhasePaused           Phase = "paused"
	PhaseEnded            Phase = "ended"
)

// Status is a snapshot of a node's state.
type Status struct {
	Participant genesis.Participant
	Full        bool
	// IsCurrent is false if the network may be beyond Round. StallReason then says why.
	IsCurrent bool
	// ConfirmationAge is the time since another full node confirmed that it has no further certificate, or since the start.
	ConfirmationAge time.Duration
	// Round is the round in progress: FinalizedRound + 1.
	Round uint64
	Phase Phase
	// DecidedRound is the last round with a durable decision certificate.
	DecidedRound uint64
	// FinalizedRound is the last round whose certified model the node holds, and
	// ModelHash is the hash of that model.
	FinalizedRound uint64
	ModelHash      signing.Hash
	// FragmentHashes are those of all fragments of that model.
	FragmentHashes genesis.FragmentHashes
	// Checkpoint is the progress of the download of a checkpoint.
	Checkpoint aggregation.CheckpointProgress
	// Period is that of the round after the last certified one. Overload makes it a multiple of round_period.
	Period time.Duration
	// TimeToDeadline is an upper bound, which only falls while Round is open. Until the timer of
	// round 1 starts it is the round period.
	TimeToDeadline time.Duration
	// PublishLead is how long before the deadline the trainer should have sent its update.
	PublishLead time.Duration
	// UploadProblem, if not empty, says why the node's update may be refused as unavailable.
	UploadProblem string
	// Published reports whether the node has signed a header for Round.
	Published bool
	// NotSigningReason is empty if the node signs.
	NotSigningReason string
	// BannedThroughRound is the last round of the lab's ban, or 0 if it is not banned in Round.
	BannedThroughRound uint64
	// Conflict, if not empty, describes a valid certificate that contradicts the node's history.
	Conflict string
	// StallReason is set in PhaseStalled and PhaseCatchingUp.
	StallReason string
	// NeighborCount is the number of connected peers.
	NeighborCount int
}

// Snapshot is a replica's state in a form that changes seldom, and that other goroutines may read. It is comparable.
type Snapshot struct {
	// IsWaitingForQuorum says that round 1 is open and its timer has not started, also if the phase is PhaseCatchingUp.
	IsWaitingForQuorum bool
	// IsRemovalConfirmed is catchup.Machine.IsRemovalConfirmed.
	IsRemovalConfirmed bool
	// HasModel is false until the node holds any model.
	HasModel bool
	// IsAboutToSign is true while only catch-up or the signer's registration keeps the node from signing.
	IsAboutToSign bool
	// IsUpdateStored says that the own update no longer needs the node. It is set only after CollectReceipts.
	IsUpdateStored bool
	// ConfirmationTime is the time of the last call of Confirm that has succeeded.
	ConfirmationTime machine.Deadline
	BlobAdmission    BlobAdmission

	status   Status
	deadline machine.Deadline
	// expiryTime is when status.IsCurrent ceases to hold if the replica does not run.
	expiryTime time.Duration
	// confirmedAt is the time from which status.ConfirmationAge counts.
	confirmedAt time.Duration
}

// GetStatus returns the status at the time now, which is not before that of the snapshot.
func (s Snapshot) GetStatus(now time.Duration) Status {
	status := s.status
	status.ConfirmationAge = now - s.confirmedAt
	if status.IsCurrent && now > s.expiryTime {
		status.IsCurrent = false
		status.Phase, status.StallReason = PhaseCatchingUp, "the process was suspended or is overloaded"
	}
	if deadline, isSet := s.deadline.Get(); isSet {
		status.TimeToDeadline = max(deadline-now, 0)
	}
	return status
}
