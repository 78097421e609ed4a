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

// drainOutageTimeout bounds each outage that Drain waits out: the node has no neighbour, or round 1 lacks the quorum that starts its timer.
const drainOutageTimeout = 10 * time.Second

// Drain prepares Close: the node takes no further update, and delivers the one that it has signed. It waits until enough
// full nodes have stored the update's pieces and key shares, or else until the round has its model.
// It returns earlier if the round stalls or does not start, the node is isolated or ctx ends, and then
// with ErrUndelivered unless the round is decided.
func (n *Node) Drain(ctx context.Context) error {
	n.isDraining.Store(true)
	// A publication in progress has passed its check of isDraining.
	if n.publishSlot.Acquire(ctx, 1) == nil {
		n.publishSlot.Release(1)
	}
	_, _ = callOnLoop(ctx, n, func(l *loop) (struct{}, error) { // The wait below returns the same errors.
		l.replica.CollectReceipts(n.now())
		return struct{}{}, nil
	})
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
	isStored := false
	isOver := func(current *snapshot, status Status) bool {
		isStored = isStored || current.IsUpdateStored
		return isStored || status.Round > initial.Round || status.Phase == PhaseStalled
	}
	err := n.waitUntilDrained(ctx, isOver)
	if isStored {
		n.logger.Info("the update is stored, and counts without this node", "round", initial.Round)
		return nil
	}
	status := n.GetStatus()
	if status.DecidedRound >= initial.Round {
		return nil
	}
	if err == nil {
		err = errors.New(status.StallReason)
	}
	return fmt.Errorf("%w: round %d is not decided, and too few full nodes have confirmed that they store its update: %w",
		ErrUndelivered, initial.Round, cmp.Or(context.Cause(ctx), err))
}

// waitUntilDrained waits until isOver holds, ctx ends, or one outage has lasted for drainOutageTimeout.
func (n *Node) waitUntilDrained(ctx context.Context, isOver func(*snapshot, Status) bool) error {
	for isDrained := false; ; {
		waitForOutageState := func(ctx context.Context, expected bool) error {
			return n.waitForSnapshot(ctx, func(current *snapshot, status Status) bool {
				isDrained = isDrained || isOver(current, status)
				return isDrained || (status.NeighborCount == 0 || current.IsWaitingForQuorum) == expected
			})
		}
		if err := waitForOutageState(ctx, true); err != nil || isDrained {
			return err
		}
		outage, cancel := context.WithTimeout(ctx, drainOutageTimeout)
		err := waitForOutageState(outage, false)
		cancel()
		if errors.Is(err, context.DeadlineExceeded) {
			return fmt.Errorf("no quorum within %v: %s", drainOutageTimeout, n.GetStatus().StallReason)
		}
	}
}
