package trainer

import (
	"context"
	"log/slog"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/api"
	"github.com/jinhollow/jinhollow/internal/parallel"
)

// WaitForNode blocks until the node has a round open, and returns its participant number and the
// run's recipe document. Before that the node may not be running, or not be in the roster yet.
func WaitForNode(ctx context.Context, client *api.Client, logger *slog.Logger) (genesis.Participant, []byte, error) {
	for attempt := 0; ; attempt++ {
		status, err := client.GetStatus(ctx)
		if err == nil && status.Phase == "open" && status.NotSigningReason == "" {
			var recipe []byte
			if recipe, err = client.GetRecipe(ctx); err == nil {
				return *status.Participant, recipe, nil
			}
		}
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
