package node_test

import (
	"slices"
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/internal/node"
	"github.com/jinhollow/jinhollow/internal/testing/adversary"
	"github.com/jinhollow/jinhollow/internal/testing/localnet/scenario"
	"github.com/jinhollow/jinhollow/internal/testing/nodetest"
)

// Virtual time hides the flood's CPU time, which the test of package inbox covers. This one covers the queues and the
// rate limits that the channels share: a wait for the flooder that held up another peer would show as a slow round.
func TestFloodOnEveryChannelDelaysNoRound(t *testing.T) {
	nodetest.Run(t, nodetest.Options{Labs: 6, FullNodes: 4, Period: 10 * time.Second}, func(t *testing.T, w *nodetest.Network) {
		const text = "labs = 6\nfull_nodes = 4\n[[adversary]]\nkind = 'repeat_messages'\nnodes = '3'\nrounds = '3-'\n"
		flooder := &adversary.Factory{
			Scenario: nodetest.Must(scenario.Parse([]byte(text), scenario.Overrides{})), Node: 3, ReportAttack: func(int, uint64) {},
		}
		for _, lab := range w.Labs {
			lab.Start(func(options *node.Options) {
				if lab.Index == flooder.Node {
					options.Factory = flooder
				}
			})
		}
		honestLabs := slices.Delete(slices.Clone(w.Labs), flooder.Node, flooder.Node+1)
		measureRound := func(round uint64) (syncTime time.Duration, receivedBytes uint64) {
			receivedBytes = w.Labs[0].GetTraffic().ControlReceived
			for _, lab := range honestLabs {
				lab.MustPublish(round)
			}
			deadline := time.Now().Add(w.Labs[0].GetStatus().TimeToDeadline)
			for _, lab := range honestLabs {
				w.Require(lab.WaitForModel(w.Context, round))
			}
			if accepted := nodetest.Must(w.Labs[0].GetRound(round)).Decision.Table.Accepted(); len(accepted) != len(honestLabs) {
				t.Errorf("round %d accepts only %v", round, accepted)
			}
			return time.Since(deadline), w.Labs[0].GetTraffic().ControlReceived - receivedBytes
		}
		w.RunRound(1)
		quietTime, quietBytes := measureRound(2)
		if floodTime, floodBytes := measureRound(3); floodTime > 2*quietTime || floodBytes < 10*quietBytes {
			t.Errorf("a round takes %v and %d bytes under the flood, and %v and %d without", floodTime, floodBytes, quietTime, quietBytes)
		}
	})
}
