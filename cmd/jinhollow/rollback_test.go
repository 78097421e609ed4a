package main

import (
	"bytes"
	"context"
	"encoding/json"
	"os"
	"strconv"
	"strings"

	"github.com/rogpeppe/go-internal/testscript"
	"golang.org/x/sync/errgroup"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/api"
	"github.com/jinhollow/jinhollow/internal/safetensors"
	"github.com/jinhollow/jinhollow/internal/trainer"
)

// The commands of testdata/script/rollback.txtar.

func newScriptClient(script *testscript.TestScript, address, tokenFile string) *api.Client {
	client, err := api.NewClient(api.ClientOptions{URL: "http://" + address, Token: strings.TrimSpace(script.ReadFile(tokenFile))})
	script.Check(err)
	return client
}

func readScriptRecipe(script *testscript.TestScript) trainer.Recipe {
	recipe, err := trainer.ParseRecipe([]byte(script.ReadFile("recipe.json")))
	script.Check(err)
	return recipe
}

// trainOnPoisonedData implements "train-poisoned LAST_ROUND (API_ADDRESS TOKEN_FILE)...". The labs, which are
// participants 0 and up, all train on wrong targets, so that no audit can tell them from honest ones.
func trainOnPoisonedData(script *testscript.TestScript, _ bool, args []string) {
	lastRound, err := strconv.ParseUint(args[0], 10, 64)
	script.Check(err)
	shiftTargets := func(next trainer.Producer) trainer.Producer {
		return func(ctx context.Context, task trainer.Task) ([]float32, error) {
			task.EditBatch = func(batch []trainer.Example) {
				for index := range batch {
					batch[index].Target = (batch[index].Target + 1) % trainer.VocabularySize
				}
			}
			return next(ctx, task)
		}
	}
	ctx, cancel := context.WithTimeout(context.Background(), 3*scriptTimeout)
	defer cancel()
	var trainers errgroup.Group
	for participant := range genesis.Participant(len(args) / 2) {
		client := newScriptClient(script, args[1+2*participant], args[2+2*participant])
		defer client.Close()
		options := trainer.Options{
			Recipe: readScriptRecipe(script), Participant: participant, LastRound: lastRound, Middleware: shiftTargets,
		}
		trainers.Go(func() error { return trainer.Run(ctx, client, options) })
	}
	script.Check(trainers.Wait())
	script.Check(ctx.Err())
}

// compareLosses implements "loss-exceeds FILE OTHER_FILE MARGIN" for two safetensors files of the built-in model.
func compareLosses(script *testscript.TestScript, _ bool, args []string) {
	recipe := readScriptRecipe(script)
	var losses []float64
	for _, file := range args[:2] {
		_, weights, err := safetensors.Read(bytes.NewBufferString(script.ReadFile(file)), recipe.ListTensors())
		script.Check(err)
		losses = append(losses, trainer.NewEvaluator(recipe).ComputeLoss(weights))
	}
	margin, err := strconv.ParseFloat(args[2], 64)
	script.Check(err)
	script.Logf("validation losses: %.3f", losses)
	if !(losses[0] > losses[1]+margin) {
		script.Fatalf("the loss of %s does not exceed that of %s by %v", args[0], args[1], margin)
	}
}

// downloadChain implements "download-chain API_ADDRESS TOKEN_FILE LAST_ROUND FILE". It checks that each round
// document names the digest of the previous one.
func downloadChain(script *testscript.TestScript, _ bool, args []string) {
	client := newScriptClient(script, args[0], args[1])
	defer client.Close()
	lastRound, err := strconv.ParseUint(args[2], 10, 64)
	script.Check(err)
	documents := make([]certificate.RoundDocument, lastRound)
	for index := range documents {
		documents[index], err = client.GetRound(context.Background(), uint64(index+1), 0)
		script.Check(err)
		if index > 0 && documents[index].PreviousDigest != documents[index-1].Digest() {
			script.Fatalf("round %d does not follow round %d", index+1, index)
		}
	}
	encoded, err := json.Marshal(documents)
	script.Check(err)
	script.Check(os.WriteFile(script.MkAbs(args[3]), encoded, 0o600))
}
