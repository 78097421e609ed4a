package replica

import (
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/internal/protocol/aggregation"
	"github.com/jinhollow/jinhollow/internal/protocol/timing"
)

// openSecondRound returns a connected node in round 2, and the deadline. The model arrives modelDelay after the closing.
func openSecondRound(t *testing.T, modelDelay time.Duration) (*fixture, time.Duration) {
	f := newConnectedFixture(t)
	f.runUntil(10*time.Second+modelDelay, time.Hour)
	f.certifyRound(1)
	f.aggregationOutput.Finalized = &aggregation.Model{Round: 1}
	f.run()
	deadline, isSet := f.catchUp.GetDeadline().Get()
	if !isSet {
		t.Fatal("round 2 has no deadline")
	}
	return f, deadline
}

// runSaturatedUntil is runUntil with maintenance timers that run 100 ms late.
func (f *fixture) runSaturatedUntil(end, peerDeadline time.Duration) {
	for f.now < end {
		f.now += timing.Defaults.MaintenanceInterval
		f.runUntil(f.now+100*time.Millisecond, peerDeadline)
	}
}

// Gossip observes a lag only when it receives messages, which saturated neighbours may not send for seconds.
func TestLagOfARoundWithoutGossipFollowsTheMaintenanceTimer(t *testing.T) {
	f, deadline := openSecondRound(t, 2*time.Second)
	if f.runSaturatedUntil(f.now+10*time.Second, deadline); f.round.consensus.GetLag() <= timing.Defaults.StallLag {
		t.Errorf("the lag of a saturated node is %v, expected over %v", f.round.consensus.GetLag(), timing.Defaults.StallLag)
	}
	if lag := f.round.consensus.Load.GetLag(f.now + 5*time.Second); lag <= timing.Defaults.StallLag {
		t.Errorf("the lag after 5 s without CPU time is %v, expected over %v", lag, timing.Defaults.StallLag)
	}
	if f.runUntil(f.now+10*time.Second, deadline); timing.IsOverloaded(f.round.consensus.GetLag()) {
		t.Errorf("the lag is %v, 10 s after the saturation", f.round.consensus.GetLag())
	}
}
