package node

import (
	"context"
	"slices"
	"time"

	"github.com/jinhollow/jinhollow/internal/protocol/machine"
	"github.com/jinhollow/jinhollow/internal/protocol/replica"
)

// snapshot is the event loop's state as other goroutines read it.
type snapshot struct {
	replica.Snapshot
	timelines  []Timeline
	superseded chan struct{}
	// lastCurrentRound is the last round in which the process was current, or 0. decidedAt is when DecidedRound took its value.
	lastCurrentRound uint64
	decidedAt        time.Duration
}

// publishSnapshot replaces the snapshot if it has changed.
func (l *loop) publishSnapshot() {
	n, current := l.node, l.replica.TakeSnapshot()
	previous, areTimelinesChanged := n.snapshot.Load(), machine.Take(&l.areTimelinesChanged)
	if previous != nil && previous.Snapshot == current && !areTimelinesChanged {
		return
	}
	next := &snapshot{Snapshot: current, superseded: make(chan struct{})}
	if previous == nil || areTimelinesChanged {
		next.timelines = slices.Clone(l.timelines)
	} else {
		next.timelines = previous.timelines
	}
	next.recordProgress(previous, n.now())
	if n.snapshot.Store(next); previous != nil {
		close(previous.superseded)
		n.logNewProblems(previous.GetStatus(n.now()), current)
	}
}

// recordProgress sets lastCurrentRound and decidedAt. previous may be nil.
func (s *snapshot) recordProgress(previous *snapshot, now time.Duration) {
	status := s.GetStatus(now)
	if s.decidedAt = now; previous != nil {
		if s.lastCurrentRound = previous.lastCurrentRound; previous.GetStatus(now).DecidedRound == status.DecidedRound {
			s.decidedAt = previous.decidedAt
		}
	}
	if status.IsCurrent {
		s.lastCurrentRound = status.Round
	}
}

func (n *Node) logNewProblems(previous Status, current replica.Snapshot) {
	status := current.GetStatus(n.now())
	if reason := status.NotSigningReason; reason != previous.NotSigningReason && reason != "" && !current.IsAboutToSign {
		n.logger.Warn("not signing", "round", status.Round, "reason", reason)
	}
	if status.Phase == PhaseStalled && previous.Phase != PhaseStalled {
		n.logger.Warn("round stalled", "round", status.Round, "reason", status.StallReason)
	}
}

// GetStatus returns the current state. It does not block.
func (n *Node) GetStatus() Status { return n.snapshot.Load().GetStatus(n.now()) }

// GetTimelines returns the timelines of the most recent rounds, oldest first.
func (n *Node) GetTimelines() []Timeline { return slices.Clone(n.snapshot.Load().timelines) }

func (n *Node) waitForSnapshot(ctx context.Context, isDone func(*snapshot, Status) bool) error {
	for {
		current := n.snapshot.Load()
		if isDone(current, current.GetStatus(n.now())) {
			return nil
		}
		select {
		case <-current.superseded:
		case <-ctx.Done():
			return ctx.Err()
		case <-n.ctx.Done():
			return ErrClosed
		}
	}
}
