package node

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/jinhollow/jinhollow/internal/protocol/resource"
	"github.com/jinhollow/jinhollow/internal/protocol/timing"
)

// startupTime is how long after its start a connected node with a small model has caught up at the latest.
const startupTime = 10 * time.Second

// WaitUntilCurrent blocks until Status().IsCurrent is true and Status().FinalizedRound is at least round.
func (n *Node) WaitUntilCurrent(ctx context.Context, round uint64) error {
	return n.waitForSnapshot(ctx, func(_ *snapshot, status Status) bool { return status.IsCurrent && status.FinalizedRound >= round })
}

// IsStarting reports whether the node has started so recently that it may be current in a moment.
func (n *Node) IsStarting() bool { return n.now() < startupTime }

// ConfirmCurrent asks a quorum, and returns once the node holds every model that was certified before the call. It
// returns ErrNotCurrent if that takes longer than timing.ConfirmationTimeout.
func (n *Node) ConfirmCurrent(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, timing.ConfirmationTimeout)
	defer cancel()
	requestTime := n.now()
	n.postTask(resource.SenderAPI, 0, func(l *loop) { l.replica.Confirm(n.now()) })
	err := n.waitForSnapshot(ctx, func(s *snapshot, status Status) bool {
		confirmationTime, isSet := s.ConfirmationTime.Get()
		return isSet && confirmationTime >= requestTime && status.IsCurrent
	})
	if !errors.Is(err, context.DeadlineExceeded) {
		return err
	}
	if err := n.CheckCurrent(); err != nil {
		return err
	}
	return fmt.Errorf("%w: no quorum of full nodes has answered in %v", ErrNotCurrent, timing.ConfirmationTimeout)
}

// CheckCurrent returns ErrNotCurrent, with the reason, unless Status().IsCurrent is true.
func (n *Node) CheckCurrent() error {
	if status := n.GetStatus(); !status.IsCurrent {
		return fmt.Errorf("%w: %s", ErrNotCurrent, status.StallReason)
	}
	return nil
}
