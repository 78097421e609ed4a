package node_test

import (
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/node"
	"github.com/jinhollow/jinhollow/internal/testing/disk"
	"github.com/jinhollow/jinhollow/internal/testing/link"
	"github.com/jinhollow/jinhollow/internal/testing/nodetest"
)

// failWritesAfterDecision makes the decision of round the last state that lab persists, and then increments decidedCount.
func failWritesAfterDecision(lab *nodetest.Lab, round uint64, decidedCount *atomic.Int32) func(*node.Options) {
	return func(options *node.Options) {
		observeEvent, disk := options.Observer, lab.Disk
		options.Observer = func(event node.Event) {
			observeEvent(event)
			if event.Kind == node.EventDecision && event.Round == round {
				disk.SetWriteError(syscall.EIO)
				decidedCount.Add(1)
			}
		}
	}
}

// requireOldUploadRejected publishes a light lab's upload of round 2 again after its sketch has expired. Only its fingerprint identifies it.
func requireOldUploadRejected(t *testing.T, kind genesis.TensorKind, hasCrash bool) {
	const originalRound, replayRound = 2, 10
	options := nodetest.Options{
		Labs: 5, FullNodes: 4, Period: 20 * time.Second, Timeout: 10 * time.Minute, Link: link.Profile{RoundTrip: 80 * time.Millisecond},
		EditGenesis: func(file *genesis.File) {
			file.Model.Tensors = slices.Clone(file.Model.Tensors)
			file.Model.Tensors[0].Kind, file.Settings.Stripes = kind, 1
			file.Settings.Audit.SketchRounds, file.Settings.Audit.BehaviorChecks = 1, false
		},
	}
	nodetest.Run(t, options, func(t *testing.T, w *nodetest.Network) {
		fullNodes, lightLab := w.Labs[:4], w.Labs[4]
		var decidedCount atomic.Int32
		for _, lab := range w.Labs {
			if hasCrash && lab != lightLab {
				lab.Start(failWritesAfterDecision(lab, originalRound, &decidedCount))
			} else {
				lab.Start()
			}
		}
		w.WaitUntilAllSign()
		w.RunRound(1)
		for _, lab := range w.Labs {
			lab.MustPublish(originalRound)
		}
		if hasCrash {
			w.WaitUntil("all full nodes have the decision", func() bool { return int(decidedCount.Load()) >= len(fullNodes) })
			for _, lab := range fullNodes {
				_ = lab.Kill() // It returns the injected write error.
			}
			for _, lab := range fullNodes {
				lab.Start()
			}
		}
		// No lab publishes in the next round, which a restarted node may skip.
		w.WaitForRound(originalRound + 1)
		for round := uint64(originalRound + 2); round < replayRound; round++ {
			w.RunRound(round)
		}
		nodetest.Must(lightLab.Publish(w.Context, replayRound, lightLab.BuildUpdate(originalRound, 0)))
		for _, lab := range fullNodes {
			lab.MustPublish(replayRound)
		}
		w.WaitForRound(replayRound)
		isAccepted := func(round uint64) bool {
			return nodetest.Must(lightLab.GetRound(round)).Decision.Table[lightLab.Index].Kind == certificate.Accept
		}
		if !isAccepted(originalRound) {
			t.Fatalf("round %d does not accept the original upload", originalRound)
		}
		if isAccepted(replayRound) {
			t.Errorf("round %d accepts the upload of round %d again", replayRound, originalRound)
		}
	})
}

// See journal/bugs/bug-crash-loses-replay-digests.md.
func TestReplayIsRejectedAfterACrashBetweenDecisionAndModel(t *testing.T) {
	if testing.Short() {
		t.Skip("slow test")
	}
	for name, kind := range map[string]genesis.TensorKind{"trained values": genesis.Trained, "averaged values": genesis.Averaged} {
		t.Run(name+" without a crash", func(t *testing.T) { requireOldUploadRejected(t, kind, false) })
		t.Run(name+" with a crash", func(t *testing.T) { requireOldUploadRejected(t, kind, true) })
	}
}

// The first segment of every archive is unreadable after the restart, so only the stored index knows the original.
func TestReplayIsRejectedAfterARestartWithoutReadingOldTables(t *testing.T) {
	if testing.Short() {
		t.Skip("slow test")
	}
	const originalRound, restartRound = 2, 132
	nodetest.Run(t, nodetest.Options{Labs: 5, FullNodes: 4, Period: nodetest.LongPeriod}, func(t *testing.T, w *nodetest.Network) {
		fullNodes, lightLab := w.Labs[:4], w.Labs[4]
		w.StartAll()
		runRounds(w, 1, restartRound)
		for _, lab := range w.Labs {
			lab.Stop()
			lab.Start(func(options *node.Options) {
				options.FS = disk.Inject(lab.Disk, func(_, name string) error {
					if name == "archive/decisions/000000000000.log" {
						return syscall.EMFILE
					}
					return nil
				})
			})
		}
		w.WaitUntilAllSign()
		w.RunRound(restartRound + 1)
		nodetest.Must(lightLab.Publish(w.Context, restartRound+2, lightLab.BuildUpdate(originalRound, 0)))
		for _, lab := range fullNodes {
			lab.MustPublish(restartRound + 2)
		}
		w.WaitForRound(restartRound + 2)
		if table := nodetest.Must(lightLab.GetRound(restartRound + 2)).Decision.Table; len(table.Accepted()) != len(fullNodes) || table[lightLab.Index].Kind == certificate.Accept {
			t.Errorf("the table is %v, expected every update but the replay of round %d to be accepted", table, originalRound)
		}
	})
}
