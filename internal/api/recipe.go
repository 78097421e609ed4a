package api

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/node"
	"github.com/jinhollow/jinhollow/signing"
)

func init() { registerRoute("GET /v1/recipe", (*Server).getRecipe) }

// RecipeStatus identifies the recipe of the open round, and the first round that had it.
type RecipeStatus struct {
	RecipeHash  signing.Hash `json:"recipe_hash"`
	RecipeRound uint64       `json:"recipe_round"`
	// NextRecipe is nil unless a vote has scheduled one.
	NextRecipe *genesis.Recipe `json:"next_recipe,omitempty"`
}

func newRecipeStatus(config *genesis.Config, round uint64) RecipeStatus {
	recipe := config.Recipe(round)
	return RecipeStatus{recipe.Hash, recipe.FirstRound, config.NextRecipe(round)}
}

func (s *Server) getRecipe(w http.ResponseWriter, r *http.Request) (err error) {
	open := s.node.GetRoundContext()
	round := open.Round
	if query := r.URL.Query(); query.Has("round") {
		if round, err = parseInteger("round", query.Get("round"), 63); err != nil {
			return err
		}
	}
	recipe := open.Config.Recipe(round)
	content := []byte(recipe.Text)
	if recipe.ByteCount == 0 {
		return newError(http.StatusNotFound, CodeNotFound, "the genesis file commits to no recipe")
	} else if recipe.Text == "" {
		if err := s.waitForRound(r, 0, s.waitForRecipe); err != nil {
			return err
		}
		if content, err = s.node.GetRecipe(); err != nil {
			return err
		}
	}
	w.Header().Set("Content-Type", "application/octet-stream")
	w.Header().Set("Content-Length", strconv.Itoa(len(content)))
	_, _ = w.Write(content)
	return nil
}

// waitForRecipe blocks until the node has fetched the recipe of the genesis file from its peers.
func (s *Server) waitForRecipe(ctx context.Context, _ uint64) error {
	for {
		if _, err := s.node.GetRecipe(); !errors.Is(err, node.ErrNotFound) {
			return err
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(100 * time.Millisecond):
		}
	}
}

// listRecipeWarnings says what a vote that makes next of config in round does beside setting its recipe.
func listRecipeWarnings(round uint64, config, next *genesis.Config) (warnings []string) {
	if next.RecipeChange == nil {
		return nil
	}
	if scheduled := config.NextRecipe(round); scheduled != nil {
		warnings = append(warnings, fmt.Sprintf("it replaces the recipe that is scheduled for round %d", scheduled.FirstRound))
	}
	if stated := next.RecipeChange.Round; stated > 0 && stated <= round {
		warnings = append(warnings, fmt.Sprintf("round %d has begun, so the recipe applies from the round after the vote", stated))
	}
	return warnings
}

// GetRecipe returns the recipe of the open round.
func (c *Client) GetRecipe(ctx context.Context) ([]byte, error) { return c.readRecipe(ctx, "") }

// GetRoundRecipe returns the recipe of round. A vote can still change that of a round after the open one.
func (c *Client) GetRoundRecipe(ctx context.Context, round uint64) ([]byte, error) {
	return c.readRecipe(ctx, fmt.Sprint("&round=", round))
}

func (c *Client) readRecipe(ctx context.Context, query string) ([]byte, error) {
	body, err := c.Send(ctx, http.MethodGet, "/v1/recipe?wait=30s"+query, nil)
	if err != nil {
		return nil, err
	}
	defer body.Close()
	return io.ReadAll(body)
}
