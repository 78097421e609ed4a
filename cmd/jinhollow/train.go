package main

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"os"

	"github.com/jinhollow/jinhollow/internal/trainer"
)

func init() { registerCommand("train", "Run the built-in trainer against a node.", &trainCommand{}) }

type trainCommand struct {
	clientFlags
	LastRound uint64 `placeholder:"ROUND" help:"Stop after publishing in this round (default: until the run ends)."`
	Steps     int    `placeholder:"N" help:"Local steps per round (default: the recipe's)."`
}

func (c *trainCommand) Run(ctx context.Context) error {
	client, err := c.newClient()
	if err != nil {
		return err
	}
	logger := slog.New(slog.NewTextHandler(os.Stderr, nil))
	participant, document, err := trainer.WaitForNode(ctx, client, logger)
	if errors.Is(err, trainer.ErrRunEnded) {
		logger.Info("the run has ended")
		return nil
	} else if err != nil {
		return err
	}
	recipe, err := c.parseRecipe(document)
	if err != nil {
		return err
	}
	return trainer.Run(ctx, client, trainer.Options{
		Recipe: recipe, Participant: participant, LastRound: c.LastRound,
		ParseRecipe: c.parseRecipe, ReportValidationLoss: true, Logger: logger,
	})
}

func (c *trainCommand) parseRecipe(document []byte) (trainer.Recipe, error) {
	recipe, err := trainer.ParseRecipe(document)
	if recipe.StepCount = cmp.Or(c.Steps, recipe.StepCount); err == nil {
		err = recipe.Validate()
	}
	if err != nil {
		return recipe, inputError{err}
	}
	return recipe, nil
}
