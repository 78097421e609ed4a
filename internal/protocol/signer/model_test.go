package signer

import (
	"testing"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/internal/protocol/catchup"
	"github.com/jinhollow/jinhollow/internal/protocol/consensus"
)

// certifyDecision gives processes the decision of the open round, whose model has no certificate.
func (c *cluster) certifyDecision(processes ...*process) {
	c.head.Decision = new(c.decideRound())
	for _, p := range processes {
		p.HandleDecision(c.Config, *c.head.Decision)
		p.Follow(c.Now(), c.head, catchup.StateCurrent)
	}
}

func (p *process) requirePermission(expected Permission) {
	p.cluster.t.Helper()
	if actual := p.GetPermission(); actual != expected {
		p.cluster.t.Fatalf("got permission %d, expected %d", actual, expected)
	}
}

func TestModelBelongsToTheSessionThatTheDecisionNames(t *testing.T) {
	c := newCluster(t, 4, 3)
	predecessor := c.startProcess(nil)
	c.advanceRound(predecessor)
	successor := c.startProcess(nil)
	successor.requirePermission(PermitNothing)
	c.certifyDecision(successor)
	successor.requirePermission(PermitModel)
	predecessor.requirePermission(PermitHeader)
	if named := c.head.Decision.Sessions.Get(0); predecessor.MaySignModel(named) || !successor.MaySignModel(named) {
		t.Error("expected that only the successor may sign the model")
	}
	if !successor.MaySignModel(0) {
		t.Error("a directory without session 0 may not sign the model of a round that removes its key")
	}
	c.startProcess(nil).requirePermission(PermitNothing)
}

func TestRestartedSuccessorInheritsTheModelOnlyAsTheSoleProcess(t *testing.T) {
	c := newCluster(t, 40, 3)
	successor := c.startProcess(nil)
	c.certifyDecision(successor)
	c.startProcess(successor.disk).requirePermission(PermitModel)
	c.startProcess(successor.disk).requirePermission(PermitNothing)
}

func TestDirectoryThatLacksOwnMessagesInheritsNoModelOfAnEarlierProcess(t *testing.T) {
	c := newCluster(t, 4, 3)
	earlier := c.startProcess(c.newCrashRecord())
	c.certifyDecision(earlier)
	p := c.startProcess(earlier.disk)
	p.HandleRoundOutput(c.Now(), consensus.Ready{UnknownOwnEvent: true})
	p.runFor(1)
	p.requirePermission(PermitNothing)
	c.startProcess(p.disk).requirePermission(PermitNothing)
}

func TestOldDirectoryInheritsTheModelOfItsOwnSession(t *testing.T) {
	c := newCluster(t, 4, 3)
	c.dag.events = []certificate.EventClaim{c.signEvent(1)}
	p := c.startProcess(c.newCrashRecord())
	p.requirePermission(PermitNothing)
	c.certifyDecision(p)
	p.requirePermission(PermitModel)
}

func TestTruncatedWALInheritsNoModel(t *testing.T) {
	c := newCluster(t, 4, 3)
	p := c.startProcess(nil)
	c.certifyDecision(p)
	for _, step := range []struct {
		recordCount int
		expected    Permission
	}{{3, PermitModel}, {2, PermitNothing}} {
		p.OpenRound(Round{Number: 4, DAG: &p.dag, CountSyncedRecords: func() int { return step.recordCount }})
		p.requirePermission(step.expected)
	}
}
