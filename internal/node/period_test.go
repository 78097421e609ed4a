package node_test

import (
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/internal/node"
	"github.com/jinhollow/jinhollow/internal/protocol/consensus"
	"github.com/jinhollow/jinhollow/internal/protocol/gossip"
	"github.com/jinhollow/jinhollow/internal/testing/nodetest"
)

// longPeriodFactory creates nodes that request the longest period in round 1.
type longPeriodFactory struct{ node.DefaultFactory }

func (f longPeriodFactory) NewGossip(consensusOptions consensus.Options, options gossip.Options) gossip.Protocol {
	if consensusOptions.Round == 1 {
		consensusOptions.PeriodRequest = 3
	}
	return f.DefaultFactory.NewGossip(consensusOptions, options)
}

// See journal/bugs/bug-overload-is-not-measured.md.
func TestPeriodShrinksAfterRoundsThatEndWithinOnePoll(t *testing.T) {
	nodetest.Run(t, nodetest.Options{Labs: 4, FullNodes: 4, Period: time.Minute}, func(t *testing.T, w *nodetest.Network) {
		for _, lab := range w.Labs {
			lab.Start(func(options *node.Options) { options.Factory = longPeriodFactory{} })
		}
		w.WaitUntilAllSign()
		for index, expected := range []time.Duration{8 * time.Minute, time.Minute} {
			if w.RunRound(uint64(index + 1)); w.Labs[0].GetStatus().Period != expected {
				t.Fatalf("the period after round %d is %v, expected %v", index+1, w.Labs[0].GetStatus().Period, expected)
			}
		}
	})
}
