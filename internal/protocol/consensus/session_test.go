package consensus

import (
	"slices"
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
)

func (c *cluster) register(node int, participant genesis.Participant, generation uint32) {
	c.t.Helper()
	registration := certificate.Registration{Participant: participant, Round: 1, Generation: generation, Session: certificate.Session(100 - generation)}
	if err := c.nodes[node].AddRegistration(c.Now(), registration.Sign(c.Config.NetworkID, c.Keys[participant])); err != nil {
		c.t.Fatal(err)
	}
}

func TestDecisionNamesTheGreatestRegistrationThatOneNodeHadBeforeTheDeadline(t *testing.T) {
	for _, state := range []genesis.RunState{genesis.Running, genesis.Paused} {
		c := newCluster(t, 9, 7, nil, func(file *genesis.File) { file.Settings.State = state })
		c.register(0, 7, 1)
		c.runUntil(10 * time.Second)
		c.register(1, 7, 2)
		c.runUntil(testPeriod - testStep)
		c.register(2, 8, 1)
		c.step()
		c.restart(2, c.nodes[2].records[:c.nodes[2].syncedCount])
		c.runUntil(testPeriod + time.Minute)
		for index, node := range c.nodes {
			if decision, expected := node.GetDecision(), (certificate.Sessions{7: 98, 8: 99}); decision == nil || !slices.Equal(decision.Sessions, expected) {
				t.Fatalf("state %v: node %d has the decision %+v, expected the sessions %v", state, index, decision, expected)
			}
		}
	}
}

func TestRegistrationsOfOneLabCostBoundedRecordsAndEvents(t *testing.T) {
	c := newCluster(t, 5, 4, nil)
	initialCount := len(c.nodes[0].records)
	for generation := range uint32(200) {
		c.register(0, 4, generation)
		c.step()
	}
	// The other events carry tickets.
	eventCount := len(c.nodes[0].graph.GetEvents())
	if count := len(c.nodes[0].records) - initialCount - eventCount; count > MaxRegistrationRecords || eventCount > 1+len(c.nodes) {
		t.Errorf("200 registrations have caused %d records and %d events", count, eventCount)
	}
	var generations []uint32
	for _, registration := range c.nodes[0].ListRegistrations(4) {
		generations = append(generations, registration.Generation)
	}
	if expected := []uint32{199, 198, 7, 6, 5, 4, 3, 2, 1, 0}; !slices.Equal(generations, expected) {
		t.Errorf("the node lists the generations %v, expected %v", generations, expected)
	}
}

// The processes of an upgraded network register in its last round without sessions, whose events cannot carry that.
func TestRoundWithoutSessionsCarriesNoRegistration(t *testing.T) {
	c := newCluster(t, 5, 4, nil, func(file *genesis.File) { file.Settings.ProtocolVersion = int(genesis.RuleSessions) - 1 })
	for node := range c.nodes {
		c.register(node, genesis.Participant(node), 1)
		c.register(node, 4, 1)
	}
	if decision := c.runToDecision(testPeriod + time.Minute); decision.Sessions != nil {
		t.Errorf("the decision has the sessions %v, expected none", decision.Sessions)
	}
}

func TestNewProcessWithdrawsAnAbsenceWithItsSecondRegistration(t *testing.T) {
	for _, test := range []struct {
		name string
		// generations are those that node 0 receives. Nodes 1 and 2 receive the first one.
		generations []uint32
		// isCarried makes node 0 carry the first registration at once, as a faulty node may.
		isCarried, isAwaited bool
	}{
		{"repeated", []uint32{2, 2}, false, false},
		{"second", []uint32{2, 3}, false, true},
		{"carried", []uint32{2}, true, true},
	} {
		c := newCluster(t, 5, 4, nil)
		addRegistration := func(node int, registration certificate.Registration) {
			if err := c.nodes[node].AddRegistration(c.Now(), registration.Sign(c.Config.NetworkID, c.Keys[4])); err != nil {
				t.Fatal(err)
			}
		}
		addRegistration(3, certificate.NewAbsence(4, 1))
		c.runUntil(10 * time.Second)
		registration := certificate.Registration{Participant: 4, Round: 1, Generation: test.generations[0], Session: 7}
		addRegistration(1, registration)
		addRegistration(2, registration)
		for _, registration.Generation = range test.generations {
			addRegistration(0, registration)
		}
		if test.isCarried {
			c.nodes[0].schedule.returned.Add(4)
		}
		c.runUntil(20 * time.Second)
		c.publish(4)
		c.runUntil(testPeriod - time.Second)
		if isAwaited := c.nodes[3].GetDecision() == nil; isAwaited != test.isAwaited {
			t.Errorf("%s: isAwaited is %t, expected %t", test.name, isAwaited, test.isAwaited)
		}
		if decision := c.runToDecision(time.Minute, c.nodes...); decision.Sessions.Get(4) != 7 {
			t.Errorf("%s: the decision names the session %d, expected 7", test.name, decision.Sessions.Get(4))
		}
	}
}

// Node 0 has carried the departure, and follows an event with the absence. A session may replace only the latter.
func TestRegistrationThatMayNotFollowTheSelfParentWaitsForTheDeadline(t *testing.T) {
	for _, first := range []certificate.Registration{certificate.NewDeparture(4, 1), {Participant: 4, Round: 1, Session: 9}} {
		c := newCluster(t, 5, 4, nil)
		c.isLinked = func(int, int) bool { return false }
		for node, registration := range []certificate.Registration{first, certificate.NewAbsence(4, 1)} {
			if err := c.nodes[node].AddRegistration(c.Now(), registration.Sign(c.Config.NetworkID, c.Keys[4])); err != nil {
				t.Fatal(err)
			}
		}
		c.runUntil(10 * time.Second)
		c.isLinked = func(int, int) bool { return true }
		c.runUntil(20 * time.Second)
		c.register(0, 4, 2)
		c.register(0, 4, 3)
		c.runUntil(30 * time.Second)
		c.restart(0, c.nodes[0].records)
		if session := c.runToDecision(testPeriod + time.Minute).Sessions.Get(4); session != 97 {
			t.Errorf("after %+v the decision names the session %d, expected 97", first, session)
		}
	}
}
