package genesis

import (
	"errors"
	"fmt"
	"math"
	"slices"

	"github.com/jinhollow/jinhollow/signing"
)

// RecipeChange replaces the recipe. The amendment holds the text, so its approvers read it and every node that has the round's decision has it.
type RecipeChange struct {
	// Round is the first in which labs train by Text. An earlier one than that in which the amendment takes effect stands for that.
	Round uint64 `toml:"round" required:"true"`
	Text  string `toml:"text,multiline" required:"true"`
}

// Recipe describes what the labs train from FirstRound until that of the next Recipe.
type Recipe struct {
	FirstRound uint64       `json:"first_round"`
	Hash       signing.Hash `json:"hash"`
	ByteCount  int          `json:"bytes"`
	// Text is empty for the recipe of the genesis file, which only commits to it.
	Text string `json:"-"`
}

// Recipe returns the recipe of round. A later Config may give another one for a round in which c is no longer in force.
func (c *Config) Recipe(round uint64) Recipe {
	for _, recipe := range slices.Backward(c.votedRecipes) {
		if recipe.FirstRound <= round {
			return recipe
		}
	}
	return Recipe{FirstRound: 1, Hash: c.Model.RecipeHash, ByteCount: c.Model.RecipeBytes}
}

// NextRecipe returns the recipe that a vote has scheduled for a round after round, or nil.
func (c *Config) NextRecipe(round uint64) *Recipe {
	if index := slices.IndexFunc(c.votedRecipes, func(recipe Recipe) bool { return recipe.FirstRound > round }); index >= 0 {
		return new(c.votedRecipes[index])
	}
	return nil
}

// amendRecipes gives c the recipes of previous and change, which may be nil. change replaces one that is not yet in force.
func (c *Config) amendRecipes(previous *Config, change *RecipeChange) error {
	switch c.votedRecipes = previous.votedRecipes; {
	case change == nil:
		return nil
	case !previous.Settings.Has(RuleRecipeChanges):
		return errors.New("recipe needs protocol_version = 5 to be in force")
	case change.Text == "" || change.Round > math.MaxInt64:
		return fmt.Errorf("recipe has a text of %d bytes and round %d, expected a text and a round below 2^63", len(change.Text), change.Round)
	}
	inForce := slices.DeleteFunc(slices.Clone(c.votedRecipes), func(recipe Recipe) bool { return recipe.FirstRound >= c.FirstRound })
	c.votedRecipes = append(inForce, Recipe{max(change.Round, c.FirstRound), signing.Sum([]byte(change.Text)), len(change.Text), change.Text})
	return nil
}
