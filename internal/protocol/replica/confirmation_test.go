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

// isConfirmed reports whether the API would answer 202 in round 2, and checks that the simulator would do the same.
func (f *fixture) isConfirmed() bool {
	f.t.Helper()
	isKnown, err := f.GetPublicationOutcome(2)
	if confirmedRound := f.TakeSnapshot().ConfirmedRound; err != nil || isKnown != (confirmedRound == 2) {
		f.t.Fatalf("GetPublicationOutcome(2) = %t, %v, but ConfirmedRound is %d", isKnown, err, confirmedRound)
	}
	return isKnown
}

// After a late model another honest node may have an earlier deadline, so the time alone confirms nothing.
func TestOutcomeAndSnapshotWaitForTheSameEvidence(t *testing.T) {
	f, deadline := openSecondRound(t, 100*time.Second)
	f.runUntil(deadline-10*time.Second, deadline)
	f.ownHeader = new(f.signHeader(0))
	if f.run(); f.isConfirmed() {
		t.Error("the update is confirmed before its header can have spread")
	}
	if f.runUntil(deadline-5*time.Second, deadline); !f.isConfirmed() {
		t.Error("the update is not confirmed 5 s after its header")
	}
}

func TestSaturatedNodeConfirmsAnUpdateOnlyWithALargerMargin(t *testing.T) {
	for name, test := range map[string]struct {
		modelDelay, publishLead, holdTime time.Duration
		expected                          bool
	}{
		"early update":                           {2 * time.Second, 30 * time.Second, 0, true},
		"update near the deadline":               {2 * time.Second, 5 * time.Second, 4 * time.Second, false},
		"late model, deadline events in transit": {100 * time.Second, 30 * time.Second, 5 * time.Second, false},
		"late model, deadline events delivered":  {100 * time.Second, 30 * time.Second, 22 * time.Second, true},
	} {
		f, deadline := openSecondRound(t, test.modelDelay)
		f.runSaturatedUntil(deadline-test.publishLead, deadline)
		f.ownHeader = new(f.signHeader(0))
		f.run()
		if f.runSaturatedUntil(f.now+test.holdTime, deadline); f.isConfirmed() != test.expected {
			t.Errorf("%s: isConfirmed is %t, expected %t", name, !test.expected, test.expected)
		}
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

// The saturation begins when the labs publish, so the advice must rest on the lag of earlier rounds.
func TestPublishAdviceCoversTheLagOfEarlierRounds(t *testing.T) {
	f, deadline := openSecondRound(t, 2*time.Second)
	getLead := func() time.Duration { return f.TakeSnapshot().status.PublishLead }
	idleLead := getLead()
	f.runSaturatedUntil(f.now+20*time.Second, deadline)
	f.runUntil(f.now+20*time.Second, deadline)
	if f.catchUp.OpenRound(f.now); getLead() < idleLead+10*time.Second {
		t.Errorf("the lead after a saturated round is %v, expected at least %v", getLead(), idleLead+10*time.Second)
	}
	for range 5 {
		f.catchUp.OpenRound(f.now)
	}
	if getLead() != idleLead {
		t.Errorf("the lead after 5 rounds without lag is %v, expected %v", getLead(), idleLead)
	}
}
