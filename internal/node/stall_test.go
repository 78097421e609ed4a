package node_test

import (
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/node"
	"github.com/jinhollow/jinhollow/internal/protocol/nodepb"
	"github.com/jinhollow/jinhollow/internal/testing/nodetest"
)

// Only the old roster has the aggregates that the promoted nodes lack.
func TestPromotedNodesCatchUpFromTheOldRoster(t *testing.T) {
	if testing.Short() {
		t.Skip("slow test")
	}
	nodetest.Run(t, nodetest.Options{Labs: 8, FullNodes: 4, Period: nodetest.ShortPeriod}, func(t *testing.T, w *nodetest.Network) {
		var isWithholding atomic.Bool
		amendment := genesis.Amendment{Remove: []genesis.Participant{0, 1, 2, 3}}
		for _, lab := range w.Labs {
			lab.Start(func(options *node.Options) {
				options.Factory = testFactory{alterCertificates: func(peer genesis.Participant, batch []*nodepb.RoundCertificates) {
					for _, entry := range batch {
						// An empty entry is invalid. Between the four full nodes it would make all of them faulty.
						if isWithholding.Load() && peer >= 4 {
							entry.Reset()
						}
					}
				}}
			})
			if lab.Index >= 4 {
				amendment.Promote = append(amendment.Promote, genesis.Promotion{Participant: genesis.Participant(lab.Index), Address: lab.Address})
			}
		}
		w.WaitUntilAllSign()
		w.WaitForRound(1)
		isWithholding.Store(true)
		w.Require(w.Labs[0].WaitForModel(w.Context, w.Labs[0].GetStatus().Round+1))
		applyAmendment(w, amendment, w.Labs[:3]...)
		isWithholding.Store(false)
		w.WaitForAccept(w.Labs[4])
	})
}

// Full nodes store the same data, so their disks tend to fill in the same round.
func TestRoundResumesAfterMoreThanFDisksWereFull(t *testing.T) {
	if testing.Short() {
		t.Skip("slow test")
	}
	nodetest.Run(t, nodetest.Options{Labs: 4, FullNodes: 4, Period: nodetest.ShortPeriod}, func(t *testing.T, w *nodetest.Network) {
		w.StartAll()
		for attempt := range 6 {
			w.WaitForAccept(w.Labs[0])
			time.Sleep(time.Duration(attempt) * 3 * time.Millisecond) // Varies the step of the round that fails.
			for _, lab := range w.Labs[:2] {
				lab.Disk.SetWriteError(syscall.ENOSPC)
			}
			for _, lab := range w.Labs[:2] {
				w.WaitForNotSigningReason(lab, syscall.ENOSPC.Error())
			}
			for _, lab := range w.Labs[:2] {
				lab.Disk.SetWriteError(nil)
			}
		}
		w.WaitForAccept(w.Labs[0])
	})
}

// No added lab was in the old roster, which alone has the model.
func TestAddedNodesCatchUpFromTheOldRoster(t *testing.T) {
	if testing.Short() {
		t.Skip("slow test")
	}
	nodetest.Run(t, nodetest.Options{Labs: 4, FullNodes: 4, Period: nodetest.ShortPeriod}, func(t *testing.T, w *nodetest.Network) {
		w.StartAll()
		w.WaitForRound(5)
		amendment := genesis.Amendment{Remove: []genesis.Participant{0, 1, 2, 3}}
		for range 4 {
			lab := w.AddLab()
			lab.IsTraining = true
			lab.Start()
			amendment.Add = append(amendment.Add, describeLab(lab, true))
		}
		applyAmendment(w, amendment, w.Labs[:3]...)
		w.WaitForAccept(w.Labs[4])
	})
}
