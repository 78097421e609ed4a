package resource

import (
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/machine"
	"github.com/jinhollow/jinhollow/internal/testing/testnetwork"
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

// The honest peer has short rounds, whose handshakes exceed its reserve. The flooders ignore their delays.
func TestDebtOfUnrequestedPeersDoesNotDelayAnother(t *testing.T) {
	const flooderCount, honestPeer, handshakeCost = 8, 100, 256 << 10
	var budgets Budgets
	for now := time.Duration(0); now < time.Minute; now += 500 * time.Millisecond {
		for peer := range genesis.Participant(flooderCount) {
			if now < 20*time.Second {
				budgets.Charge(now, peer, 64<<20)
				budgets.ChargeCall(now, peer, 64<<20)
			}
		}
		if delay := budgets.Charge(now, honestPeer, handshakeCost); delay > 300*time.Millisecond {
			t.Fatalf("at %v the honest peer waits for %v", now, delay)
		}
	}
}

func TestDebtIsBoundedAndEndsWithItsKey(t *testing.T) {
	config := testnetwork.New(5, 4).Config
	var budgets Budgets
	budgets.SetConfig(config)
	for _, peer := range []genesis.Participant{3, 4} {
		if delay := budgets.Charge(0, peer, 1<<40); delay != MaxDelay {
			t.Errorf("peer %d waits for %v, expected %v", peer, delay, MaxDelay)
		}
	}
	next, err := config.Preview("[[replace_key]]\nparticipant = 4\npublic_key = '" + testnetwork.NewKey(20).Public().String() + "'")
	if err != nil {
		t.Fatal(err)
	}
	budgets.SetConfig(next)
	if kept, replaced := budgets.Charge(0, 3, 1), budgets.Charge(0, 4, 1); kept < MaxDelay || replaced > 0 {
		t.Errorf("the kept key waits for %v and the new one for %v", kept, replaced)
	}
}

func TestUsefulPayloadBytesPayForDuplicates(t *testing.T) {
	var budgets Budgets
	for range 1000 {
		if delay := budgets.ChargePayload(0, 1, 1<<20, 1<<20); delay > 0 {
			t.Fatalf("a peer of whose chunks half are duplicates waits for %v", delay)
		}
	}
	if budgets.ChargePayload(0, 1, 0, 100<<20) == 0 || budgets.Charge(0, 1, 1) > 0 {
		t.Error("useless payload bytes cause no delay, or delay the control messages")
	}
}
