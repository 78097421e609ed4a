package node

import (
	"context"
	"time"

	"github.com/jinhollow/jinhollow/internal/protocol/timing"
)

// Drain prepares Close: the node takes no further update, and delivers the one that it has signed. A sealed update counts
// only if its node reveals the key at the closing, so Drain waits until the round has its model. It returns earlier if
// the round stalls or the node is isolated, and at the latest after timeout or when ctx ends.
//
// If the round can outlast timeout, stopping then could coincide with its closing. Drain then waits only for the upload,
// and the next process reveals the key.
func (n *Node) Drain(ctx context.Context, timeout time.Duration) {
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	n.isDraining.Store(true)
	// A publication in progress has passed its check of isDraining.
	if n.publishSlot.Acquire(ctx, 1) != nil {
		return
	}
	n.publishSlot.Release(1)
	initial := n.GetStatus()
	if !initial.Published {
		return
	}
	waitsForModel := initial.TimeToDeadline+timing.FinalityBound <= timeout
	n.logger.Info("delivering the update before stopping; a second signal stops at once", "round", initial.Round, "timeout", timeout,
		"time_to_deadline", initial.TimeToDeadline.Round(time.Second))
	err := n.waitForSnapshot(ctx, func(s *snapshot, status Status) bool {
		cannotDeliver := status.Phase == PhaseStalled || status.NeighborCount == 0 && !status.IsCurrent
		return status.Round != initial.Round || cannotDeliver || !waitsForModel && status.Phase == PhaseOpen && !s.IsUploading
	})
	if status := n.GetStatus(); status.DecidedRound < initial.Round {
		n.logger.Warn("stopping before the round is decided; the update counts only if the node runs when the round closes",
			"round", initial.Round, "time_to_deadline", status.TimeToDeadline.Round(time.Second), "error", err)
	}
}
