package node_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/internal/node"
	"github.com/jinhollow/jinhollow/internal/protocol/nodepb"
	"github.com/jinhollow/jinhollow/internal/testing/nodetest"
)

// reportFalseDeadline makes a full node claim, once it has a round's decision, that the next round has no time left.
func reportFalseDeadline(options *node.Options) {
	options.Factory = testFactory{alterProgress: func(progress *nodepb.Progress) {
		progress.OpenRound, progress.DeadlineMilliseconds = progress.DecidedRound+1, new(uint32(0))
	}}
}

func TestFalseDeadlineNeitherExcludesNorMisadvisesALab(t *testing.T) {
	if testing.Short() {
		t.Skip("slow test")
	}
	const period = 20 * time.Second
	for _, test := range []struct{ fullCount, faultyCount int }{{13, 1}, {10, 3}} {
		t.Run(fmt.Sprintf("%d of %d full nodes", test.faultyCount, test.fullCount), func(t *testing.T) {
			options := nodetest.Options{Labs: test.fullCount + 6, FullNodes: test.fullCount, Period: period}
			nodetest.Run(t, options, func(t *testing.T, w *nodetest.Network) {
				for _, lab := range w.Labs {
					if lab.Index >= test.fullCount-test.faultyCount && lab.Index < test.fullCount {
						lab.Start(reportFalseDeadline)
					} else {
						lab.Start()
					}
				}
				w.WaitUntilAllSign()
				w.RunRound(1)
				for round := uint64(2); round <= 4; round++ {
					time.Sleep(period / 4)
					for _, lab := range w.Labs {
						if status := lab.GetStatus(); status.TimeToDeadline < period/2 || status.Phase != node.PhaseOpen {
							t.Fatalf("round %d: lab %d is in phase %s with %v left", round, lab.Index, status.Phase, status.TimeToDeadline)
						}
					}
					w.RunRound(round)
					if accepted := nodetest.Must(w.Labs[0].GetRound(round)).Decision.Table.Accepted(); len(accepted) != len(w.Labs) {
						t.Fatalf("round %d accepts only %v", round, accepted)
					}
				}
			})
		})
	}
}
