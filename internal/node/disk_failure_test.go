package node_test

import (
	"syscall"
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/internal/testing/nodetest"
)

// Round r fails its disk operation with index r-1, on more than f full nodes and a light node at once, until the
// index exceeds the operations of a round.
func TestRoundsSurviveTheFailureOfAnyDiskOperation(t *testing.T) {
	if testing.Short() {
		t.Skip("slow test")
	}
	options := nodetest.Options{Labs: 5, FullNodes: 4, Period: 5 * time.Second, Timeout: time.Hour}
	nodetest.Run(t, options, func(t *testing.T, w *nodetest.Network) {
		// Rounds differ in their operations, since only some write a checkpoint.
		const requiredCleanRounds = 8
		w.StartAll()
		affected := w.Labs[2:]
		round, failureCount := uint64(0), 0
		for cleanRoundCount := 0; cleanRoundCount < requiredCleanRounds; cleanRoundCount++ {
			round++
			for _, lab := range affected {
				lab.DiskFault.FailOperation(int(round-1), syscall.EIO)
			}
			for _, lab := range w.Labs {
				_, _ = lab.PublishVariant(round, 0) // A lab may lose the round in which its disk fails.
			}
			w.WaitForRound(round)
			time.Sleep(100 * time.Millisecond)
			for _, lab := range affected {
				if failure := lab.DiskFault.Cancel(); failure != nil {
					t.Logf("round %d, lab %d: %v", round, lab.Index, failure)
					cleanRoundCount = 0
					failureCount++
				}
			}
			w.WaitUntilAllSign()
		}
		acceptedCount := len(nodetest.Must(w.Labs[0].GetRound(round)).Decision.Table.Accepted())
		if failureCount == 0 || acceptedCount != len(w.Labs) {
			t.Errorf("after %d failures, round %d accepts %d of %d updates", failureCount, round, acceptedCount, len(w.Labs))
		}
	})
}
