package trainer

import (
	"context"
	"errors"
	"fmt"
	"log/slog"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/api"
	"github.com/jinhollow/jinhollow/internal/node"
	"github.com/jinhollow/jinhollow/internal/parallel"
)

var (
	// ErrRunEnded reports that the labs have voted to end the run.
	ErrRunEnded = errors.New("the run has ended")
	// ErrRemoved reports that the node's key is no longer in the roster.
	ErrRemoved = errors.New("a vote has removed the node's key from the roster")
	// ErrVotingOnly reports that the lab's weight is 0.
	ErrVotingOnly = errors.New("the lab has weight 0, so it only votes and cannot train")
)

// checkRunning returns an error if no further round opens for the lab.
func checkRunning(status api.Status) error {
	switch {
	case status.Phase == string(node.PhaseEnded):
		return ErrRunEnded
	case status.Membership == node.Removed:
		return ErrRemoved
	case status.KeyRefused:
		return fmt.Errorf("the full nodes refuse the connection: %w, or replaced it", ErrRemoved)
	case status.Current && status.Membership == node.Member && status.Weight == 0:
		return ErrVotingOnly
	}
	return nil
}

// WaitForNode blocks until the node has a round open, and returns its participant number and the
// run's recipe document. Before that the node may not be running, or not be in the roster yet.
// It returns ErrRunEnded, ErrRemoved or ErrVotingOnly if no round will open for the lab.
func WaitForNode(ctx context.Context, client *api.Client, logger *slog.Logger) (genesis.Participant, []byte, error) {
	for attempt := 0; ; attempt++ {
		requestContext, cancel := context.WithTimeout(ctx, defaultIdleTimeout)
		status, err := client.GetStatus(requestContext)
		if err == nil {
			err = checkRunning(status)
		}
		if err == nil && status.Phase == "open" && status.NotSigningReason == "" {
			var recipe []byte
			if recipe, err = client.GetRecipe(requestContext); err == nil {
				cancel()
				return *status.Participant, recipe, nil
			}
		}
		cancel()
		if isPermanent(err) {
			return 0, nil, err
		}
		if attempt%int(statusTimeout/retryInterval) == 0 {
			logger.Info("waiting for the node to open a round",
				"phase", status.Phase, "not_signing_reason", status.NotSigningReason, "error", err)
		}
		if !parallel.Sleep(ctx, retryInterval) {
			return 0, nil, ctx.Err()
		}
	}
}
