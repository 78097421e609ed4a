package node

import (
	"fmt"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/store"
	"github.com/jinhollow/jinhollow/signing"
)

const recipeFileName = "recipe"

func checkRecipe(config *genesis.Config, recipe []byte) error {
	if hash := signing.Sum(recipe); len(recipe) != config.Model.RecipeBytes || len(recipe) > 0 && hash != config.Model.RecipeHash {
		return fmt.Errorf("the recipe has %d bytes and hash %s, but the genesis file has recipe_bytes %d and recipe_hash %s",
			len(recipe), hash, config.Model.RecipeBytes, config.Model.RecipeHash)
	}
	return nil
}

// GetRecipe returns the recipe that the genesis file commits to, or ErrNotFound
// while it is being fetched or if the run has none.
func (n *Node) GetRecipe() ([]byte, error) {
	if n.options.Genesis.Model.RecipeBytes == 0 {
		return nil, fmt.Errorf("the genesis file has no recipe: %w", ErrNotFound)
	}
	recipe := n.recipe.Load()
	if recipe == nil {
		return nil, fmt.Errorf("the recipe is being fetched from peers: %w", ErrNotFound)
	}
	return *recipe, nil
}

// readRecipe returns nil if the file is missing or damaged.
func (n *Node) readRecipe() *[]byte {
	recipe, err := store.ReadFile(n.options.FS, recipeFileName)
	if err != nil || checkRecipe(n.options.Genesis, recipe) != nil {
		return nil
	}
	return &recipe
}

// saveRecipe writes the recipe from memory if its file is missing or damaged. It belongs to the event loop, because
// concurrent calls would write one temporary file.
func (s *storage) saveRecipe() error {
	n := s.node
	if recipe := n.recipe.Load(); recipe != nil && n.readRecipe() == nil {
		if err := store.WriteFileAtomic(n.options.FS, recipeFileName, *recipe); err != nil {
			return fmt.Errorf("store the recipe: %w", err)
		}
	}
	return nil
}
