package node_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/ledger"
	"github.com/jinhollow/jinhollow/internal/model"
	"github.com/jinhollow/jinhollow/internal/testing/nodetest"
)

// runDeterministicRound has the first len(expected) labs publish an update that depends only on the base model. All must be
// accepted, with the expected credits.
func runDeterministicRound(w *nodetest.Network, round uint64, expected ...uint64) {
	w.T.Helper()
	base := w.Labs[0].GetStatus().ModelHash
	for _, lab := range w.Labs[:len(expected)] {
		nodetest.Must(lab.Publish(w.Context, round, lab.BuildUpdate(uint64(base[0])<<8|uint64(base[1]), 0)))
	}
	w.WaitForRound(round)
	record := nodetest.Must(w.Labs[0].GetRound(round))
	var credits []uint64
	for _, entry := range ledger.ListEntries(record.Config, certificate.NewRoundDocument(record.Config, nil, record.Decision, record.Model)) {
		if entry.Outcome == certificate.OutcomeAccept {
			credits = append(credits, entry.Credit)
		}
	}
	if !slices.Equal(credits, expected) {
		w.T.Fatalf("the accepted updates of round %d have the credits %v, expected %v", round, credits, expected)
	}
}

func TestDeterministicTrainerContinuesAfterAnUnmovedRoundAndARollback(t *testing.T) {
	for _, kind := range []genesis.TensorKind{genesis.Trained, genesis.Averaged} {
		editGenesis := func(file *genesis.File) {
			file.Model.Tensors = slices.Clone(file.Model.Tensors)
			file.Model.Tensors[0].Kind, file.Settings.Stripes = kind, 3
		}
		t.Run(fmt.Sprintf("kind %q", kind), func(t *testing.T) {
			options := nodetest.Options{Labs: 5, FullNodes: 4, Period: 5 * time.Second, EditGenesis: editGenesis}
			nodetest.Run(t, options, func(t *testing.T, w *nodetest.Network) {
				w.StartAll()
				runDeterministicRound(w, 1, 1, 1, 1, 1, 1)
				amendment := fmt.Sprintf("[rollback]\nround = 1\nmodel_hash = %q\n", w.Labs[0].GetStatus().ModelHash)
				runDeterministicRound(w, 2, 1, 1)
				runDeterministicRound(w, 3, 0, 0, 1, 1, 1)
				for _, lab := range w.Labs[:3] {
					nodetest.Must(lab.Propose(w.Context, amendment))
				}
				time.Sleep(time.Second)
				runDeterministicRound(w, 4, 1, 1, 1, 1, 1)
				for _, lab := range w.Labs {
					lab.Stop()
				}
				w.StartAll()
				runDeterministicRound(w, 5, 0, 0, 0, 0, 0)
				runDeterministicRound(w, 6, 0, 0, 0, 0, 0)
				runDeterministicRound(w, 7, 1, 1, 1, 1, 1)
			})
		})
	}
}

func TestNetworkOfAnEarlierVersionTrainsOnlyAfterItsVote(t *testing.T) {
	for version := 1; version < genesis.ProtocolVersion; version++ {
		t.Run(fmt.Sprint("version ", version), func(t *testing.T) {
			editGenesis := func(file *genesis.File) {
				file.Settings.ProtocolVersion, file.Settings.Stripes = version, 3
				state := nodetest.Must(model.NewState(version, nodetest.Tensors, nodetest.BuildVector(0, 0, 1)))
				file.Model.InitialHash = state.GetHash()
			}
			nodetest.Run(t, nodetest.Options{Labs: 5, FullNodes: 4, Period: 5 * time.Second, EditGenesis: editGenesis}, func(t *testing.T, w *nodetest.Network) {
				w.StartAll()
				if _, err := w.Labs[0].Publish(w.Context, 1, w.Labs[0].BuildUpdate(1, 0)); !strings.Contains(fmt.Sprint(err), "paused") {
					t.Errorf("an update before the vote has the error %v, expected that the network is paused", err)
				}
				round := applyAmendment(w, genesis.Amendment{Settings: map[string]any{"protocol_version": genesis.ProtocolVersion}}, w.Labs[:3]...).FirstRound
				runDeterministicRound(w, round, 1, 1, 1, 1, 1)
				runDeterministicRound(w, round+1, 1, 1)
				runDeterministicRound(w, round+2, 0, 0, 1, 1, 1)
			})
		})
	}
}
