package main

import (
	"cmp"
	"context"
	"crypto/rand"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"slices"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/model"
	"github.com/jinhollow/jinhollow/internal/safetensors"
)

func init() {
	registerCommand("model", "Export, pin or roll back the model, or resume a round that is stalled without one.", &modelCommand{})
}

type modelCommand struct {
	Export    modelExportCommand    `cmd:"" help:"Write certified weights as float32 safetensors."`
	Pin       modelPinCommand       `cmd:"" help:"Keep a round's checkpoint for good, or list the pinned rounds."`
	Recipe    modelRecipeCommand    `cmd:"" help:"Print the recipe of a round."`
	List      modelListCommand      `cmd:"" help:"List the rounds whose model this node keeps."`
	Rollback  modelRollbackCommand  `cmd:"" help:"Propose or approve that the run returns to an earlier model. No decision or credit changes."`
	Recompute modelRecomputeCommand `cmd:"" help:"Compute and sign the model of a round again, after too many full nodes signed wrong ones. It also proposes to release the requests to skip."`
	Skip      modelSkipCommand      `cmd:"" help:"Request that a round leave the model unchanged, after its data was lost everywhere. It takes more than two-thirds of the full nodes."`
}

type modelExportCommand struct {
	Output     string        `short:"o" placeholder:"FILE" help:"File to write (default: model-ROUND.safetensors, or model-ROUND.checkpoint)."`
	Round      *uint64       `placeholder:"ROUND" help:"Export the weights after this round (default: the last finalized round)."`
	Template   string        `xor:"format" placeholder:"DIRECTORY" help:"Write a directory for from_pretrained, with the configuration, tokenizer and untrained tensors of this Hugging Face directory."`
	Checkpoint bool          `xor:"format" help:"Write a checkpoint file with the optimizer state, from which genesis create --model founds a new run."`
	Wait       time.Duration `placeholder:"DURATION" help:"Wait up to this long for the round's model to be certified."`
	clientFlags
	outputFlags
}

func (c *modelExportCommand) Run(ctx context.Context) error {
	if err := c.checkNotConfiguredFile(c.Output); err != nil {
		return err
	}
	client, err := c.newClient()
	if err != nil {
		return err
	}
	if c.Round == nil {
		status, err := client.GetConfirmedStatus(ctx)
		if err != nil {
			return fmt.Errorf("find the last finalized round, the default of --round: %w", err)
		}
		c.Round = &status.FinalizedRound
	}
	network, err := client.GetNetwork(ctx)
	if err != nil {
		return err
	}
	writeOutput := replaceFile
	if !c.Checkpoint && slices.ContainsFunc(network.Model.Tensors, func(tensor genesis.Tensor) bool { return tensor.Kind == genesis.Alias }) {
		writeOutput = func(path string, weights io.Reader) (int64, error) {
			return writeEditedWeights(path, weights, func(exported *safetensors.Files) ([]safetensors.OutputFile, error) {
				return []safetensors.OutputFile{{Name: filepath.Base(path), Reader: exported.FillAliases()}}, nil
			})
		}
	}
	if c.Template != "" {
		if err := checkTemplate(ctx, client, c.Template, *c.Round); err != nil {
			return err
		}
		c.Output, writeOutput = cmp.Or(c.Output, fmt.Sprintf("model-%d", *c.Round)), c.writeModelDirectory
	}
	copyFile, extension := model.CertifiedModel.CopyWeights, "safetensors"
	if c.Checkpoint {
		copyFile, extension = model.CertifiedModel.CopyCheckpointFile, "checkpoint"
	}
	c.Output = cmp.Or(c.Output, fmt.Sprintf("model-%d.%s", *c.Round, extension))
	weights, err := downloadModel(ctx, client, network.Model, *c.Round, c.Wait, copyFile)
	if err != nil {
		return err
	}
	defer weights.Close()
	byteCount, err := writeOutput(c.Output, weights)
	if err != nil {
		return err
	}
	return c.printResult(map[string]any{"round": *c.Round, "file": c.Output, "bytes": byteCount},
		fmt.Sprintf("wrote the model after round %d to %s (%d bytes)\n", *c.Round, c.Output, byteCount))
}

// writeEditedWeights writes beside path the files that edit makes of the downloaded weights, and returns their size.
func writeEditedWeights(path string, weights io.Reader, edit func(exported *safetensors.Files) ([]safetensors.OutputFile, error)) (totalBytes int64, _ error) {
	downloadPath := path + "." + rand.Text() + ".download"
	if _, err := replaceFile(downloadPath, weights); err != nil {
		return 0, err
	}
	defer os.Remove(downloadPath)
	exported, err := safetensors.OpenFiles(downloadPath)
	if err != nil {
		return 0, err
	}
	defer exported.Close()
	files, err := edit(exported)
	if err != nil {
		return 0, err
	}
	directory, _ := filepath.Split(path) // Cleaning it would change a path through a link.
	progress := showProgress(nil, "wrote", 0)
	for _, file := range files {
		progress.Reader = file
		byteCount, err := replaceFile(directory+file.Name, progress)
		if err != nil {
			return 0, err
		}
		totalBytes += byteCount
	}
	return totalBytes, nil
}

type modelRecipeCommand struct {
	Round *uint64 `placeholder:"ROUND" help:"Print the recipe of this round, also of a future one (default: the open round)."`
	clientFlags
}

func (c *modelRecipeCommand) Run(ctx context.Context) error {
	client, err := c.newClient()
	if err != nil {
		return err
	}
	var recipe []byte
	if c.Round == nil {
		warnIfNotCurrent(ctx, client)
		recipe, err = client.GetRecipe(ctx)
	} else {
		recipe, err = client.GetRoundRecipe(ctx, *c.Round)
	}
	if err != nil {
		return err
	}
	_, err = os.Stdout.Write(recipe)
	return err
}
