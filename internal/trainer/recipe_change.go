package trainer

import (
	"context"
	"errors"
	"fmt"

	"github.com/jinhollow/jinhollow/internal/api"
)

var errUnusableRecipe = errors.New("the built-in trainer cannot follow the voted recipe")

// followRecipe restarts the runner if a vote has given the open round another recipe.
func (r *runner) followRecipe(ctx context.Context, status api.Status) error {
	if r.ParseRecipe == nil || status.RecipeRound <= max(r.votedRecipeRound, 1) {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, r.idleTimeout)
	defer cancel()
	document, err := r.client.GetRoundRecipe(ctx, status.Round)
	if err != nil {
		return err
	}
	options := r.Options
	if options.Recipe, err = r.ParseRecipe(document); err != nil {
		return fmt.Errorf("%w: %w", errUnusableRecipe, err)
	}
	r.Logger.Info("the recipe has changed", "first_round", status.RecipeRound, "hash", status.RecipeHash)
	networkID, uploadDuration := r.networkID, r.uploadDuration
	*r = *newRunner(r.client, options)
	r.votedRecipeRound, r.networkID, r.uploadDuration = status.RecipeRound, networkID, uploadDuration
	return nil
}
