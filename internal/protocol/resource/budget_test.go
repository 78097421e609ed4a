package resource

import (
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/machine"
)

func TestCostDelaysOnlyItsSender(t *testing.T) {
	var budgets Budgets
	budgets.ApplyOutput(0, &machine.Output{Charges: []machine.Charge{{Peer: 1, Cost: 5 * MaxCostPerSecond}}})
	if delay := budgets.Charge(0, 2, 1); delay > 0 {
		t.Errorf("another peer waits for %v", delay)
	}
	if budgets.ChargeCall(0, 2, 5*MaxCostPerSecond) == 0 || budgets.Charge(0, 2, 1) > 0 {
		t.Error("a peer's costly call does not wait, or delays its messages")
	}
	if delay := budgets.Charge(time.Second, 1, 0); delay != 3*time.Second {
		t.Errorf("the sender waits for %v, expected 3s", delay)
	}
}

// 199 unrequested peers send as fast as their delays allow.
func TestUnrequestedPeersShareOneBudget(t *testing.T) {
	const flooderCount, requestedPeer, lightPeer, cost, seconds = 199, 200, 201, 32 << 10, 60
	var budgets Budgets
	budgets.ApplyOutput(0, &machine.Output{Neighbors: []machine.NeighborRequest{{Peers: []genesis.Participant{requestedPeer}}}})
	var readAt [flooderCount]time.Duration
	floodCost := 0.0
	for now := time.Duration(0); now < seconds*time.Second; now += 10 * time.Millisecond {
		for peer := range readAt {
			for ; readAt[peer] <= now; floodCost += cost {
				readAt[peer] = now + budgets.Charge(now, genesis.Participant(peer), cost)
			}
		}
		if delay := budgets.Charge(now, requestedPeer, cost); delay > 0 {
			t.Fatalf("at %v the requested peer waits for %v", now, delay)
		}
		if delay := budgets.Charge(now, lightPeer, 512); delay > 0 {
			t.Fatalf("at %v a peer within its reserved rate waits for %v", now, delay)
		}
	}
	if rate := floodCost / seconds; rate > 40<<20 {
		t.Errorf("the flooders cost %.0f per second, expected at most %d", rate, 40<<20)
	}
}
