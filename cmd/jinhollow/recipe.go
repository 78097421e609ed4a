package main

import (
	"context"
	"fmt"
	"os"
	"unicode/utf8"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/api"
	"github.com/jinhollow/jinhollow/internal/huggingface"
)

type genesisRecipeCommand struct {
	Directory string `arg:"" help:"A directory from save_pretrained."`
	BaseModel string `placeholder:"DIRECTORY" help:"The base model of a PEFT adapter (default: the directory that its configuration names)."`
}

func (c *genesisRecipeCommand) Run() error {
	recipe, err := deriveRecipe([]string{c.Directory}, c.BaseModel)
	if err != nil {
		return err
	}
	if recipe == nil {
		return inputErrorf("%s is not a directory with config.json or adapter_config.json", c.Directory)
	}
	_, err = os.Stdout.Write(recipe)
	return err
}

// deriveRecipe returns the recipe of the Hugging Face directory that modelPaths names, or nil for other paths.
func deriveRecipe(modelPaths []string, baseDirectory string) ([]byte, error) {
	commitment, err := readCommitment(modelPaths, baseDirectory)
	if commitment == nil {
		return nil, err
	}
	return commitment.EncodeRecipe()
}

func readCommitment(modelPaths []string, baseDirectory string) (*huggingface.Commitment, error) {
	if len(modelPaths) != 1 {
		return nil, nil
	}
	commitment, err := huggingface.ReadCommitment(modelPaths[0], baseDirectory)
	if err != nil {
		return nil, inputError{err}
	}
	if commitment == nil {
		return nil, nil
	}
	if commitment.AdapterConfig != nil && commitment.BaseModel == nil {
		fmt.Fprintln(os.Stderr, "warning: the adapter's base model is not a local directory, so the recipe does not commit to it; see genesis recipe --base-model")
	}
	return commitment, nil
}

// deriveMatchingRecipe is deriveRecipe for an existing network. It returns nil unless the result is the network's recipe.
func deriveMatchingRecipe(modelPaths []string, description genesis.Model) ([]byte, error) {
	if description.RecipeBytes == 0 {
		return nil, nil
	}
	commitment, err := readCommitment(modelPaths, "")
	if commitment == nil {
		return nil, err
	}
	recipe, err := commitment.FindRecipe(description.RecipeHash)
	if err == nil && recipe == nil {
		fmt.Fprintf(os.Stderr, "warning: the network's recipe is not that of %s; the node fetches it from a full node that has it\n", modelPaths[0])
	}
	return recipe, err
}

// checkTemplate refuses a Hugging Face directory that contradicts the recipe of round.
func checkTemplate(ctx context.Context, client *api.Client, directory string, round uint64) error {
	recipe, err := client.GetRoundRecipe(ctx, round)
	if api.GetErrorCode(err) == api.CodeNotFound {
		return checkTemplateByHash(ctx, client, directory)
	} else if err != nil {
		return err
	}
	if err := huggingface.CheckDirectory(recipe, directory); err != nil {
		return inputErrorf("--template: %w", err)
	}
	return nil
}

// checkTemplateByHash is checkTemplate for a node that lacks the recipe.
func checkTemplateByHash(ctx context.Context, client *api.Client, directory string) error {
	network, err := client.GetNetwork(ctx)
	if err != nil || network.Model.RecipeBytes == 0 {
		return err
	}
	if recipe, err := deriveMatchingRecipe([]string{directory}, network.Model); recipe != nil || err != nil {
		return err
	}
	return fmt.Errorf("cannot check --template %s, because the node has not fetched the recipe yet; try again, or export without --template", directory)
}

// buildRecipeChange returns nil if path is empty.
func buildRecipeChange(path string, round uint64) (*genesis.RecipeChange, error) {
	if path == "" && round != 0 {
		return nil, inputErrorf("--recipe-round needs --recipe")
	} else if path == "" {
		return nil, nil
	}
	recipe, err := deriveRecipe([]string{path}, "")
	if recipe == nil && err == nil {
		recipe, err = readRecipe(path)
	}
	if err == nil && !utf8.Valid(recipe) {
		err = inputErrorf("--recipe: %s is not UTF-8 text", path)
	}
	return &genesis.RecipeChange{Round: round, Text: string(recipe)}, err
}
