package node_test

import (
	"bytes"
	"cmp"
	"strings"
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/ledger"
	"github.com/jinhollow/jinhollow/internal/testing/nodetest"
)

// waitForNextStep waits for a round that has yet to be decided. It returns the number of its contributions, and whether it changed the weights.
func waitForNextStep(w *nodetest.Network) (contributionCount int, hasMoved bool) {
	lab := w.Labs[0]
	round := lab.GetStatus().DecidedRound + 1
	w.Require(lab.WaitForModel(w.Context, round))
	return len(nodetest.Must(lab.ListContributions(round))), !bytes.Equal(nodetest.Must(lab.ReadModel(round-1)), nodetest.Must(lab.ReadModel(round)))
}

func TestFoundersTrainWhileAddedLabsStartOneByOne(t *testing.T) {
	labCount := map[bool]int{true: 14, false: 54}[testing.Short()]
	nodetest.Run(t, nodetest.Options{Labs: 4, FullNodes: 4, Period: 2 * time.Second, Timeout: 20 * time.Minute}, func(t *testing.T, w *nodetest.Network) {
		var amendment genesis.Amendment
		for _, lab := range w.Labs {
			lab.IsTraining = true
		}
		w.StartAll()
		for len(w.Labs) < labCount {
			amendment.Add = append(amendment.Add, describeLab(w.AddLab(), false))
		}
		firstRound := applyAmendment(w, amendment, w.Labs[:3]...).FirstRound
		var firstAccept uint64
		for _, lab := range w.Labs[4:] {
			lab.IsTraining = true
			lab.Start()
			firstAccept = cmp.Or(firstAccept, w.WaitForAccept(lab))
			expected := lab.Index + 1
			if 2*expected < labCount {
				expected = 4
			}
			if count, _ := waitForNextStep(w); count != expected {
				t.Fatalf("with %d running labs a step has %d contributions, expected %d", lab.Index+1, count, expected)
			}
		}
		if report := nodetest.Must(w.Labs[0].Explain(w.Context, firstAccept, 4)); !strings.Contains(report.Summary, ledger.JoiningNote) {
			t.Errorf("the explanation of a joining lab's accept is %q", report.Summary)
		}
		for round := firstRound; round <= w.Labs[0].GetStatus().FinalizedRound; round++ {
			if record := nodetest.Must(w.Labs[0].GetRound(round)); !record.Decision.Statement.Activity.MovesModel(record.Config, record.Decision.Table) {
				t.Errorf("round %d did not move the model", round)
			}
		}
	})
}

func TestTrainingResumesAfterDeparturesOnlyWithALowerMinActiveWeight(t *testing.T) {
	for name, minActiveWeight := range map[string]float64{"default": 0, "lower": 0.3} {
		options := nodetest.Options{Labs: 10, FullNodes: 4, Period: nodetest.ShortPeriod, Timeout: 5 * time.Minute}
		options.EditGenesis = func(file *genesis.File) { file.Settings.MinActiveWeight = minActiveWeight }
		t.Run(name, func(t *testing.T) {
			nodetest.Run(t, options, func(t *testing.T, w *nodetest.Network) {
				w.StartAll()
				w.WaitForRound(2)
				for _, lab := range w.Labs[3:] {
					lab.Stop()
				}
				// A fourth full node keeps the quorum, and does not train.
				w.Labs[3].IsTraining = false
				w.Labs[3].Start()
				lastRound := w.Labs[0].GetStatus().Round
				w.WaitForRound(lastRound + certificate.InactivityRounds/2)
				// The counters survive a restart.
				w.Labs[1].Stop()
				w.Labs[1].Start()
				w.WaitForAccept(w.Labs[1])
				w.WaitUntil("7 labs are inactive", func() bool {
					round := w.Labs[1].GetRoundContext()
					return round.Activity.SumWeight(round.Config, certificate.Inactive) == 7
				})
				if _, hasMoved := waitForNextStep(w); hasMoved != (minActiveWeight > 0) {
					t.Fatalf("hasMoved is %v with 3 of 10 labs", hasMoved)
				}
				w.Labs[9].Start()
				w.WaitForRound(w.WaitForAccept(w.Labs[9]))
				if state := w.Labs[0].GetRoundContext().Activity.Get(9).State(); state != certificate.Active {
					t.Fatalf("lab 9 is %s after an accept", state)
				}
			})
		})
	}
}
