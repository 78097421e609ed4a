package node

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"
)

// ErrUndelivered is the error of a Drain that has ended while the node's update still depends on the node.
var ErrUndelivered = errors.New("stopped before the update was delivered")

// startupConnectTimeout is the time from a node's start in which Drain does not take the lack of neighbours for isolation.
const startupConnectTimeout = 10 * time.Second

// drainQuorumTimeout bounds Drain's wait for the quorum that starts the timer of round 1. Without a timer a round never stalls.
const drainQuorumTimeout = 10 * time.Second

// Drain prepares Close: the node takes no further update, and delivers the one that it has signed. A sealed update counts
// only if its key is revealed at the closing, so Drain waits until the upload is complete and one of
// Options.RevealDelegates has the key, or else until the round has its model. It returns earlier if
// the round stalls or does not start, the node is isolated or ctx ends, and then with ErrUndelivered unless the round is decided.
func (n *Node) Drain(ctx context.Context) error {
	n.isDraining.Store(true)
	// A publication in progress has passed its check of isDraining.
	if n.publishSlot.Acquire(ctx, 1) == nil {
		n.publishSlot.Release(1)
	}
	initial := n.GetStatus()
	if !initial.Published {
		// A restarted node learns of its header from the WAL, which a disk failure or a missing base model keeps closed.
		initial.Round = initial.DecidedRound + 1
		if header, err := n.findEarlierHeader(initial.Round); header == nil {
			return err
		}
	}
	n.logger.Info("delivering the update before stopping; a second signal stops at once", "round", initial.Round,
		"time_to_deadline", initial.TimeToDeadline.Round(time.Second))
	for _, delegate := range n.options.RevealDelegates {
		if !n.chain.GetHead().Config.IsFull(delegate) {
			n.logger.Warn("reveal_delegates names a participant that is not a full node", "participant", delegate)
		}
	}
	n.postResult(func(l *loop) { l.replica.DelegateKey(n.now()) })
	hasDelegatedKey := false
	isOver := func(current *snapshot, status Status) bool {
		hasDelegatedKey = hasDelegatedKey || current.HasDelegatedKey
		return hasDelegatedKey || status.Round > initial.Round || status.Phase == PhaseStalled
	}
	startup, cancel := context.WithTimeout(ctx, startupConnectTimeout-n.now())
	defer cancel()
	_ = n.waitForSnapshot(startup, isOver) // The next wait returns every error but the end of startup.
	isOverOrIsolated := func(current *snapshot, status Status) bool {
		return isOver(current, status) || status.NeighborCount == 0 && !status.IsCurrent
	}
	_ = n.waitForSnapshot(ctx, func(current *snapshot, status Status) bool {
		return isOverOrIsolated(current, status) || current.IsWaitingForQuorum
	})
	quorumContext, cancelQuorumWait := context.WithTimeout(ctx, drainQuorumTimeout)
	defer cancelQuorumWait()
	err := n.waitForSnapshot(quorumContext, func(current *snapshot, status Status) bool {
		return isOverOrIsolated(current, status) || !current.IsWaitingForQuorum
	})
	if err == nil {
		err = n.waitForSnapshot(ctx, isOverOrIsolated)
	} else if errors.Is(err, context.DeadlineExceeded) {
		err = fmt.Errorf("no quorum within %v: %s", drainQuorumTimeout, n.GetStatus().StallReason)
	}
	if hasDelegatedKey {
		n.logger.Info("the update is uploaded, and a delegate will reveal its key", "round", initial.Round)
		return nil
	}
	status := n.GetStatus()
	if status.DecidedRound >= initial.Round {
		return nil
	}
	if err == nil {
		err = errors.New(status.StallReason)
	}
	return fmt.Errorf("%w: round %d is not decided, and its update counts only if the node runs when the round closes: %w",
		ErrUndelivered, initial.Round, cmp.Or(context.Cause(ctx), err))
}
