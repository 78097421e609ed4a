package localnet

import (
	"encoding/json"
	"errors"
	"flag"
	"os"
	"slices"
	"testing"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/codec"
	"github.com/jinhollow/jinhollow/internal/parallel"
	"github.com/jinhollow/jinhollow/internal/testing/history"
	"github.com/jinhollow/jinhollow/internal/testing/localnet/scenario"
	"github.com/jinhollow/jinhollow/internal/testing/localnet/worker"
	"github.com/jinhollow/jinhollow/internal/testing/reference"
	"github.com/jinhollow/jinhollow/internal/trainer"
)

var (
	recomputedScenario = flag.String("recompute-scenario", "", "scenario of a finished run with the synthetic trainer")
	recomputedReport   = flag.String("recompute-report", "", "that run's report")
	recomputedStripes  = flag.Int("recompute-stripes", 64, "that run's stripe count")
)

// A record holds the updates of small runs only. For a large one, this test generates the accepted updates
// again, which requires that all of them are honest. At true size it needs about 12 GB.
func TestRecomputeReportedModels(t *testing.T) {
	if *recomputedReport == "" {
		t.Skip("-recompute-report is not set")
	}
	var report history.Report
	s, scenarioError := scenario.Load(*recomputedScenario, scenario.Overrides{})
	data, err := os.ReadFile(*recomputedReport)
	if err := errors.Join(scenarioError, err, json.Unmarshal(data, &report)); err != nil || len(report.Rounds) == 0 {
		t.Fatalf("the report has %d rounds, error %v", len(report.Rounds), err)
	}
	recipe := worker.BuildRecipe(s)
	config := &genesis.Config{Settings: s.Genesis, Model: genesis.Model{Tensors: recipe.ListTensors()}}
	naive := reference.NewFragmented(config.Fragments(), recipe.BuildInitialWeights())
	for _, round := range report.Rounds {
		layout := codec.NewConfigLayout(config, round.Round, *recomputedStripes)
		recipe.ParameterCount = layout.GetParameterCount()
		accepted := slices.DeleteFunc(round.Decisions, func(entry history.DecisionReport) bool { return entry.Reason != "" })
		updates := make([]reference.Update, len(accepted))
		parallel.ForEach(len(accepted), func(index int) {
			values, err := trainer.NewSyntheticProducer(recipe, accepted[index].Participant)(t.Context(), trainer.Task{Round: round.Round})
			if err == nil {
				updates[index].Participant = int(accepted[index].Participant)
				updates[index].Pieces, err = layout.Encode(values)
			}
			if err != nil {
				t.Error(err)
			}
		})
		input := reference.Round{Settings: s.Genesis, StripeCount: *recomputedStripes, Updates: updates}
		for node := range s.CountFounders() {
			input.Weights = append(input.Weights, genesis.Resources{Weight: s.GetNodeSettings(node).Weight}.GetWeight())
		}
		naive.Apply(round.Round, input)
		if actual := naive.GetHash(); actual != round.ModelHash {
			t.Fatalf("round %d: the naive model hash is %x, and the certified one %s", round.Round, actual, round.ModelHash)
		}
		t.Logf("round %d: %d updates give the certified model %s", round.Round, len(accepted), round.ModelHash)
	}
}
