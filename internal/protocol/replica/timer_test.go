package replica

import (
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/aggregation"
	"github.com/jinhollow/jinhollow/internal/protocol/machine"
	"github.com/jinhollow/jinhollow/internal/protocol/nodepb"
	"github.com/jinhollow/jinhollow/internal/protocol/timing"
	"github.com/jinhollow/jinhollow/signing"
)

// runUntil runs the replica in steps of 100 ms. Every peer answers a call at once, in the replica's round and with peerDeadline.
func (f *fixture) runUntil(end, peerDeadline time.Duration) {
	for ; f.now < end; f.now += 100 * time.Millisecond {
		f.run()
		for _, call := range machine.Take(&f.calls) {
			if call.Channel == machine.ChannelSync {
				progress := &nodepb.Progress{OpenRound: f.head.CertifiedRound + 1, DeadlineMilliseconds: new(uint32((peerDeadline - f.now).Milliseconds()))}
				reply, err := Reader{f.storage}.ReadReply(call, nodepb.Encode(&nodepb.Reply{Progress: progress}))
				f.HandleReply(f.now, call, reply, err)
			}
		}
	}
}

// newConnectedFixture returns a node with neighbours that has closed and decided round 1, at 10 and 11 s.
func newConnectedFixture(t *testing.T) *fixture {
	f := newFixture(t)
	for peer := range genesis.Participant(3) {
		f.HandleNeighbor(f.now, peer+1, machine.PurposeGossip, true)
	}
	f.runUntil(10*time.Second, 10*time.Second)
	f.gossipOutput.DeadlineQuorum = true
	f.runUntil(11*time.Second, 11*time.Second)
	f.gossipOutput.Decision = new(f.round.NewDecision(make(certificate.Table, 5), "", signing.Hash{}))
	f.run()
	return f
}

func (f *fixture) certifyRound(round uint64) {
	f.storedHead.CertifiedRound, f.storedHead.Decision = round, nil
	f.repairedDecision = &certificate.Decision{Statement: certificate.DecisionStatement{Round: round}, Table: make(certificate.Table, 5)}
}

// The signers of the model certificate open round 2 with it, and close that round half a period later. The node gets the
// model 30 s after them, and hears only from faulty nodes and from others that are as late.
func TestLateModelDoesNotPostponeTheDeadline(t *testing.T) {
	f := newConnectedFixture(t)
	period := f.Config.Settings.Period()
	f.runUntil(period, period)
	signersDeadline, lateDeadline := f.now+period/2, f.now+period/2+30*time.Second
	f.certifyRound(1)
	f.runUntil(f.now+30*time.Second, lateDeadline)
	f.aggregationOutput.Finalized = &aggregation.Model{Round: 1}
	f.runUntil(f.now+time.Second, lateDeadline)
	if deadline := f.now + f.TakeSnapshot().GetStatus(f.now).TimeToDeadline; deadline != signersDeadline {
		t.Errorf("the deadline is %v, expected %v", deadline, signersDeadline)
	}
}

func TestNodeThatFetchesTheModelOfARoundThatItNeverOpenedIsNotCurrent(t *testing.T) {
	f := newConnectedFixture(t)
	f.certifyRound(1)
	f.runUntil(12*time.Second, time.Minute)
	if status := f.TakeSnapshot().GetStatus(f.now); !status.IsCurrent || status.Phase != PhaseAggregating {
		t.Fatalf("while the model of its round is in transit the status is %+v", status)
	}
	f.certifyRound(2)
	f.aggregationOutput.Finalized = &aggregation.Model{Round: 1}
	f.runUntil(13*time.Second, time.Minute)
	if status := f.TakeSnapshot().GetStatus(f.now); status.IsCurrent || status.Phase != PhaseCatchingUp {
		t.Errorf("with the model of round 1 and the certificate of round 2 the status is %+v", status)
	}
}

func TestEarlyRoundIsNotStalledBeforeItsDeadline(t *testing.T) {
	for _, cutsAtDeadline := range []bool{false, true} {
		f := newConnectedFixture(t)
		f.certifyRound(1)
		f.aggregationOutput.Finalized = &aggregation.Model{Round: 1}
		deadline, overdueDelay := 10*time.Second+f.Config.Settings.Period(), timing.New(f.Config).OverdueDelay()
		f.runUntil(15*time.Second, deadline)
		f.gossipOutput.DeadlineQuorum = true
		f.runUntil(deadline, deadline)
		f.gossipOutput.Cut = cutsAtDeadline
		for f.now < deadline+overdueDelay-time.Second {
			f.runUntil(f.now+time.Second, f.now+time.Second)
			if phase, reason := f.getPhase(); phase != PhaseDeciding {
				t.Fatalf("%v after the deadline the phase is %s (%s), expected %s", f.now-deadline, phase, reason, PhaseDeciding)
			}
		}
		f.runUntil(f.now+2*time.Second, f.now+2*time.Second)
		if phase, _ := f.getPhase(); phase != PhaseStalled {
			t.Errorf("%v after the deadline the phase is %s, expected %s", f.now-deadline, phase, PhaseStalled)
		}
	}
}
