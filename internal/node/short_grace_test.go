package node_test

import (
	"slices"
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/testing/link"
	"github.com/jinhollow/jinhollow/internal/testing/nodetest"
)

// shortGraceCase has 10 full nodes, of which 3 crash, and 4 light labs, of which the last has 7 of the weight of 20.
type shortGraceCase struct {
	period                     time.Duration
	isUneven, hasHeavyLabCrash bool
}

func (c shortGraceCase) requireConnectedLabsAccepted(t *testing.T) {
	options := nodetest.Options{
		Labs: 14, FullNodes: 10, Period: c.period, Link: link.Profile{RoundTrip: 200 * time.Millisecond},
		EditGenesis: func(file *genesis.File) {
			heavyWeight := 7
			file.Members[13].Weight, file.Settings.Stripes, file.Settings.Audit.BehaviorChecks = &heavyWeight, 8, false
		},
	}
	nodetest.RunSerially(t, options, func(t *testing.T, w *nodetest.Network) {
		w.StartAll()
		publishUpdate := func(lab *nodetest.Lab) {
			values := nodetest.BuildVector(1, uint64(lab.Index), 0.005)
			if c.isUneven {
				values[0] = 32
			}
			nodetest.Must(lab.Publish(w.Context, 1, nodetest.EncodeVector(values)))
		}
		crashedLabs, connectedLabs, heavyLab := w.Labs[5:8], slices.Concat(w.Labs[:5], w.Labs[8:13]), w.Labs[13]
		publishUpdate(heavyLab)
		time.Sleep(time.Second)
		// Kill returns the injected write error.
		if c.hasHeavyLabCrash {
			_ = heavyLab.Kill()
		}
		for _, lab := range crashedLabs {
			_ = lab.Kill()
		}
		for _, lab := range connectedLabs {
			publishUpdate(lab)
		}
		w.WaitForRound(1)
		table := nodetest.Must(connectedLabs[0].GetRound(1)).Decision.Table
		for _, lab := range connectedLabs {
			if table[lab.Index].Kind != certificate.Accept {
				t.Errorf("the update of connected lab %d is not accepted", lab.Index)
			}
		}
	})
}

// See journal/bugs/bug-uneven-updates-miss-short-grace.md.
func TestConnectedLabsAreAcceptedAfterAHeavyLabAndFullNodesCrash(t *testing.T) {
	if testing.Short() {
		t.Skip("slow test")
	}
	const shortPeriod = 12 * time.Second
	t.Run("even updates", shortGraceCase{period: shortPeriod, hasHeavyLabCrash: true}.requireConnectedLabsAccepted)
	t.Run("running heavy lab", shortGraceCase{period: shortPeriod, isUneven: true}.requireConnectedLabsAccepted)
	t.Run("period of 30 s", shortGraceCase{period: 30 * time.Second, isUneven: true, hasHeavyLabCrash: true}.requireConnectedLabsAccepted)
	t.Run("period of 12 s", func(t *testing.T) {
		// The loss depended on a race, so a single run can miss a regression.
		for range 10 {
			shortGraceCase{period: shortPeriod, isUneven: true, hasHeavyLabCrash: true}.requireConnectedLabsAccepted(t)
		}
	})
}
