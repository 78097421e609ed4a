package node_test

import (
	"fmt"
	"testing"

	"github.com/jinhollow/jinhollow/internal/testing/knownbug"
	"github.com/jinhollow/jinhollow/internal/testing/nodetest"
)

// See journal/bugs/bug-one-change-per-round.md.
func TestApprovedChangesTakeEffectWithinTwoRounds(t *testing.T) {
	knownbug.ExpectFailure(t, `2 approved changes are pending`, func(t *testing.T) {
		nodetest.Run(t, nodetest.Options{Labs: 4, FullNodes: 4, Period: nodetest.LongPeriod}, func(t *testing.T, w *nodetest.Network) {
			w.StartAll()
			w.RunRound(1)
			for participant := range 4 {
				proposeAndSpread(w, fmt.Sprintf("set_member = [{participant = %d, weight = 2}]", participant), w.Labs[:3]...)
			}
			runRounds(w, 2, 3)
			if count := len(w.Labs[0].GetProposals()); count > 0 {
				t.Errorf("%d approved changes are pending, expected none", count)
			}
		})
	})
}
