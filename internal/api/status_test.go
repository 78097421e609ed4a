package api

import (
	"testing"

	"github.com/jinhollow/jinhollow/internal/node"
	"github.com/jinhollow/jinhollow/internal/testing/nodetest"
)

func TestStatusIsNotBehindAServedDecision(t *testing.T) {
	nodetest.Run(t, nodetest.Options{Labs: 4, FullNodes: 4, Period: nodetest.LongPeriod}, func(t *testing.T, network *nodetest.Network) {
		lab, released := network.Labs[0], make(chan struct{})
		defer close(released)
		// The event loop blocks between storing the decision and publishing its snapshot.
		lab.Start(func(options *node.Options) {
			options.Observer = func(event node.Event) {
				if event.Kind == node.EventDecision {
					<-released
				}
			}
		})
		for _, other := range network.Labs[1:] {
			other.Start()
		}
		for _, publisher := range network.Labs {
			publisher.MustPublish(1)
		}
		network.Require(lab.WaitForDecision(network.Context, 1))
		if status := NewServer(lab.Node, Tokens{}).buildStatus(network.Context); status.DecidedRound != 1 {
			t.Errorf("decided_round is %d while the node serves the document of round 1", status.DecidedRound)
		}
	})
}
