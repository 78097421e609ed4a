package aggregation

import (
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/internal/protocol/gossip"
	"github.com/jinhollow/jinhollow/internal/testing/knownbug"
)

// Node 3 is faulty: it shows its request to skip only to node 0, and signs nothing.
func TestRoundFinishesAlthoughAFaultyNodeSplitsTheSkip(t *testing.T) {
	knownbug.ExpectFailure(t, "no command gives round 1 a model", func(t *testing.T) {
		c := newClusterWithoutPiece(t, 4)
		c.nodes[3].isDown = true
		correct := c.nodes[:3]
		for _, n := range correct[:2] {
			requireError(t, n.runCommand((*Machine).Skip), "")
		}
		correct[0].input(0, func() { correct[0].AddNotes(c.Now(), 1, []gossip.Note{newSkipRequest(3)}) })
		for _, n := range correct {
			n.input(time.Second, func() { n.SetCompleteStripes(c.Now(), 1, 1) })
		}
		c.RunFor(time.Minute)
		for _, command := range []func(*Machine, time.Duration, uint64) error{(*Machine).Skip, (*Machine).Recompute, (*Machine).Skip} {
			for _, n := range correct {
				_ = n.runCommand(command) // The operators try every command.
			}
		}
		if len(c.certified) < 2 {
			t.Fatal("no command gives round 1 a model")
		}
	})
}
