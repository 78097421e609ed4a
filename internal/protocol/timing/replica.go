package timing

import "time"

const (
	// DrainTime is how long a finished round still forwards gossip.
	DrainTime = 2 * time.Second
	// ProposalRelayDelay batches the approvals of a proposal.
	ProposalRelayDelay = 50 * time.Millisecond
)

// FirstHandoverTurn is the least time that a node gives one roster to supply the last aggregate before a change: 120 s.
func (s Schedule) FirstHandoverTurn() time.Duration { return max(s.Period, 10*time.Second) }

// MinTrainingTime is the least time from a round's opening to its deadline: 60 s.
func (s Schedule) MinTrainingTime() time.Duration { return s.Period / 2 }

// ClosingTolerance is how long after its own deadline a connected node learns that the round has closed: 3.4 s.
func (s Schedule) ClosingTolerance() time.Duration { return 4 * s.Dissemination() }

// MinObservationTime is the time for which a node must have seen a round open to know that it has not joined after the closing: 30 s.
func (s Schedule) MinObservationTime() time.Duration { return s.MinTrainingTime() / 2 }
