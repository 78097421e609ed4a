package node_test

import (
	"testing"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/node"
	"github.com/jinhollow/jinhollow/internal/testing/nodetest"
)

func TestNodeThatIsNotCurrentConfirmsNoProposal(t *testing.T) {
	nodetest.Run(t, nodetest.Options{Labs: 4, FullNodes: 4, Period: nodetest.ShortPeriod}, func(t *testing.T, w *nodetest.Network) {
		const amendment = "[settings]\nouter_rate = 0.5\n"
		w.StartAll()
		w.WaitForRound(1)
		stale := w.Labs[3]
		stale.Stop()
		applyAmendment(w, genesis.Amendment{Settings: map[string]any{"outer_rate": 0.6}}, w.Labs[:3]...)
		heal := w.Partition(stale)
		stale.Start()
		_, err := stale.Propose(w.Context, amendment)
		w.RequireErrorIs(err, node.ErrNotCurrent)

		heal()
		nodetest.Must(stale.Propose(w.Context, amendment))
		w.WaitUntil("the proposal has spread", func() bool { return len(w.Labs[0].GetProposals()) == 1 })
	})
}

func TestUnbanOfALabThatWasNeverBannedIsRefused(t *testing.T) {
	nodetest.Run(t, nodetest.Options{Labs: 4, FullNodes: 4, Period: nodetest.LongPeriod}, func(t *testing.T, w *nodetest.Network) {
		w.StartAll()
		for _, amendment := range []string{"unban = [3]\n", "unban = [3]\n[settings]\nouter_rate = 0.5\n"} {
			_, err := w.Labs[0].Propose(w.Context, amendment)
			w.RequireErrorIs(err, node.ErrInvalidChange)
		}
	})
}
