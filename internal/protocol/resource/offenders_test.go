package resource

import (
	"slices"
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/testing/testnetwork"
)

// Of 16 full nodes, 5 may be faulty. Nodes 0 to 11 are the base neighbours.
func newTestOffenders() *Offenders {
	return NewOffenders(testnetwork.New(16, 16).Config, []genesis.Participant{0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11})
}

func TestFlooderIsSuspendedUnlessItMayBeCorrect(t *testing.T) {
	for _, test := range []struct {
		flooderCount, cost, expectedCount int
		hasForks, isInvalid               bool
	}{
		{flooderCount: 1, cost: MinFloodCost, expectedCount: 1}, {flooderCount: 1, cost: MinFloodCost - 1},
		{flooderCount: 5, cost: MinFloodCost, expectedCount: 5}, {flooderCount: 6, cost: MinFloodCost},
		{flooderCount: 1, cost: MinFloodCost, hasForks: true}, {flooderCount: 1, hasForks: true, isInvalid: true, expectedCount: 1},
	} {
		o := newTestOffenders()
		for peer := range genesis.Participant(test.flooderCount) {
			if o.AddCost(peer, test.cost); test.isInvalid {
				o.MarkInvalid(peer)
			}
		}
		current := o.ListSuspended(1, test.hasForks)
		if o.EndRound(1, test.hasForks); len(current) != test.expectedCount || !slices.Equal(o.ListSuspended(2, false), current) || len(o.ListSuspended(6, false)) > 0 {
			t.Errorf("%+v: the offenders are %v, and %v are suspended", test, current, o.ListSuspended(2, false))
		}
	}
}

func TestLastingFloodIsReadInEverFewerRounds(t *testing.T) {
	o := newTestOffenders()
	var rounds []uint64
	for round := uint64(1); round <= 1100; round++ {
		if len(o.ListSuspended(round, false)) == 0 {
			rounds = append(rounds, round)
		}
		o.AddCost(3, MinFloodCost)
		o.EndRound(round, false)
	}
	if expected := []uint64{1, 6, 39, 296, 1017}; !slices.Equal(rounds, expected) {
		t.Errorf("the flooder is not suspended in rounds %v, expected %v", rounds, expected)
	}
}

func TestEarliestOffenderIsReleasedBeyondTheFaultBound(t *testing.T) {
	o := newTestOffenders()
	o.MarkInvalid(0)
	o.EndRound(1, false)
	expected := []genesis.Participant{1, 2, 3, 4, 5}
	for _, peer := range expected {
		o.MarkInvalid(peer)
	}
	if o.EndRound(2, false); !slices.Equal(o.ListSuspended(3, false), expected) {
		t.Errorf("%v are suspended, expected %v", o.ListSuspended(3, false), expected)
	}
}

// Peers 0 and 1 offend in round 1, and peer 2 in round 2. Peers 1 and 2 go on after the release.
func TestReleasedPeerIsSuspendedOnlyIfItOffendsAgain(t *testing.T) {
	o := newTestOffenders()
	requireSuspended := func(round uint64, expected ...genesis.Participant) {
		t.Helper()
		if actual := slices.Sorted(slices.Values(o.ListSuspended(round, false))); !slices.Equal(actual, expected) {
			t.Errorf("%v are suspended in round %d, expected %v", actual, round, expected)
		}
	}
	o.MarkInvalid(0)
	o.MarkInvalid(1)
	o.EndRound(1, false)
	o.AddCost(2, MinFloodCost)
	o.Release(2, false)
	requireSuspended(2)
	o.AddCost(1, MinFloodCost)
	o.AddCost(2, MinFloodCost)
	requireSuspended(2, 1, 2)
	o.EndRound(2, false)
	requireSuspended(3, 0, 1, 2)
	requireSuspended(6, 2)
	requireSuspended(7)
}

func TestCallerIsSuspendedOnlyBeyondTheLimitOfThreeMachines(t *testing.T) {
	o := newTestOffenders()
	for now := time.Duration(0); now < 175*time.Second; now += time.Second / time.Duration(QueryLimit.Rate) {
		for peer, callCount := range []int{3, 4} {
			for range callCount {
				o.AddCall(now, genesis.Participant(peer))
			}
		}
	}
	if actual := o.ListSuspended(1, true); !slices.Equal(actual, []genesis.Participant{1}) {
		t.Errorf("%v are suspended, expected [1]", actual)
	}
}

func TestCallsThatAPauseHasHeldAreNoOffence(t *testing.T) {
	const queuedTaskCount, servedCallCount, stallSeconds = 256, 32, 30
	o := newTestOffenders()
	for range queuedTaskCount + servedCallCount + int(3*QueryLimit.Rate)*stallSeconds {
		o.AddCall(time.Minute, 0)
	}
	if actual := o.ListSuspended(1, true); len(actual) > 0 {
		t.Errorf("%v are suspended, expected none", actual)
	}
}
