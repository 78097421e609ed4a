package simulation

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"testing"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/timing"
	"github.com/jinhollow/jinhollow/internal/testing/localnet/scenario"
	"github.com/jinhollow/jinhollow/internal/testing/tuning"
)

// drawTunings gives the nodes of w parameters: the same to all, or in a quarter of the seeds its own to each.
func (w *world) drawTunings(seed uint64) {
	random := rand.New(rand.NewPCG(seed, 6))
	isShared := random.IntN(4) > 0
	w.tunings = map[genesis.Participant]*timing.Parameters{}
	for _, n := range w.nodes {
		if w.tunings[n.id] = w.tunings[0]; !isShared || n.id == 0 {
			w.tunings[n.id] = tuning.Draw(random, timing.New(w.genesis))
			w.newLogger().Info("tuning", "node", n.id, "shared", isShared, "parameters", *w.tunings[n.id])
		}
	}
}

// TestParameterSeeds runs the fault plan of each odd seed, and the scenario of each even one, with drawn parameters.
func TestParameterSeeds(t *testing.T) {
	if testing.Short() {
		t.Skip("slow test")
	}
	runSeeds(t, 24, func(seed uint64, trace io.Writer) (string, error) {
		if seed%2 == 1 {
			s := newSimulation(NewPlan(seed, *fullNodeCount), trace)
			s.drawTunings(seed)
			result := s.run()
			return fmt.Sprintf("%d full nodes, %+v", s.FullNodeCount, result), result.Violation
		}
		drawn := drawScenario(seed, *fullNodeCount)
		if trace != nil {
			fmt.Fprint(trace, drawn.getText())
		}
		s, err := scenario.Parse([]byte(drawn.getText()), scenario.Overrides{})
		if err != nil {
			return "", err
		}
		run, err := newScenarioRun(s, trace)
		if err != nil {
			return "", err
		}
		run.drawTunings(seed)
		var figures seedFigures
		problems := drawn.checkReport(run.run(t.Context()), &figures)
		return fmt.Sprintf("%d full nodes, %v, %+v", drawn.fullNodeCount, drawn.attackKinds, figures), errors.Join(problems...)
	})
}
