package node_test

import (
	"errors"
	"testing"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/internal/node"
	"github.com/jinhollow/jinhollow/internal/testing/memoryfs"
	"github.com/jinhollow/jinhollow/internal/testing/nodetest"
)

// requireReplayRejected has the last lab publish its update of round 1 again, and the others publish new ones.
func requireReplayRejected(w *nodetest.Network) {
	w.T.Helper()
	w.WaitUntilAllSign()
	// The rounds right after a restart may be too short to publish in.
	w.WaitForRound(w.Labs[0].GetStatus().Round + 1)
	round, replayer := w.Labs[0].GetStatus().Round+1, w.Labs[len(w.Labs)-1]
	w.WaitUntil("the replay is published", func() bool {
		_, err := replayer.Publish(w.Context, round, replayer.BuildUpdate(1, 0))
		if !errors.Is(err, node.ErrRoundNotOpen) && !errors.Is(err, node.ErrNotSigning) {
			w.Require(err)
		}
		return err == nil
	})
	for _, lab := range w.Labs[:replayer.Index] {
		lab.MustPublish(round)
	}
	w.WaitForRound(round)
	first, table := nodetest.Must(w.Labs[0].GetRound(1)).Decision.Table, nodetest.Must(w.Labs[0].GetRound(round)).Decision.Table
	isAcceptedOnce := first[replayer.Index].Kind == certificate.Accept && table[replayer.Index].Kind == certificate.Rejected
	if !isAcceptedOnce || len(table.Accepted()) != replayer.Index {
		w.T.Errorf("the tables of rounds 1 and %d are %v and %v, expected only the replay to be rejected", round, first, table)
	}
}

func TestReplayIsRejectedAfterAllNodesLosePowerBetweenDecisionAndModel(t *testing.T) {
	nodetest.Run(t, nodetest.Options{Labs: 4, FullNodes: 4, Period: nodetest.ShortPeriod}, func(t *testing.T, w *nodetest.Network) {
		disks := make([]*memoryfs.FS, len(w.Labs))
		for _, lab := range w.Labs {
			lab.IsTraining = false
			lab.Start(func(options *node.Options) {
				options.Observer = func(event node.Event) {
					if event.Kind == node.EventDecision && event.Round == 1 {
						disks[lab.Index] = lab.Disk.CrashClone(nil)
					}
				}
			})
		}
		w.RunRound(1)
		for _, lab := range w.Labs {
			lab.Stop()
			lab.Disk = disks[lab.Index]
		}
		w.StartAll()
		requireReplayRejected(w)
	})
}

func TestReplayIsRejectedAfterEveryNodeHasLostItsDisk(t *testing.T) {
	nodetest.Run(t, nodetest.Options{Labs: 5, FullNodes: 4, Period: nodetest.ShortPeriod}, func(t *testing.T, w *nodetest.Network) {
		for _, lab := range w.Labs {
			lab.IsTraining = false
		}
		w.StartAll()
		w.RunRound(1)
		for _, lab := range w.Labs[:4] {
			lab.Stop()
			lab.Disk = memoryfs.New()
			lab.Start()
			w.WaitUntilAllSign()
		}
		requireReplayRejected(w)
	})
}
