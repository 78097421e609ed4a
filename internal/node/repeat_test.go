package node_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/ledger"
	"github.com/jinhollow/jinhollow/internal/testing/knownbug"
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

func TestNetworkOfVersion3TrainsBeforeAndAfterItsVoteForVersion4(t *testing.T) {
	editGenesis := func(file *genesis.File) { file.Settings.ProtocolVersion, file.Settings.Stripes = 3, 3 }
	nodetest.Run(t, nodetest.Options{Labs: 5, FullNodes: 4, Period: 5 * time.Second, EditGenesis: editGenesis}, func(t *testing.T, w *nodetest.Network) {
		w.StartAll()
		runDeterministicRound(w, 1, 1, 1, 1, 1, 1)
		for _, lab := range w.Labs[:3] {
			nodetest.Must(lab.Propose(w.Context, "[settings]\nprotocol_version = 4\n"))
		}
		runDeterministicRound(w, 2, 1, 1)
		runDeterministicRound(w, 3, 0, 0, 1, 1, 1)
	})
}

// See journal/bugs/bug-protocol-version-3.md.
func TestDeterministicTrainerIsAcceptedAfterAnUnmovedRoundInVersions3And4(t *testing.T) {
	checkVersion := func(t *testing.T, version int) {
		editGenesis := func(file *genesis.File) { file.Settings.ProtocolVersion = version }
		options := nodetest.Options{Labs: 5, FullNodes: 4, Period: 5 * time.Second, EditGenesis: editGenesis}
		nodetest.Run(t, options, func(_ *testing.T, w *nodetest.Network) {
			w.StartAll()
			runDeterministicRound(w, 1, 1, 1, 1, 1, 1)
			runDeterministicRound(w, 2, 1, 1)
			runDeterministicRound(w, 3, 0, 0, 1, 1, 1)
		})
	}
	t.Run("version 3", func(t *testing.T) {
		knownbug.ExpectFailure(t, `round 3 have the credits \[1 1 1\]`, func(t *testing.T) { checkVersion(t, 3) })
	})
	t.Run("version 4", func(t *testing.T) { checkVersion(t, 4) })
}
