package resource

import (
	"slices"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/machine"
)

// The unit of cost is the work of receiving one byte.
const (
	// MaxCostPerSecond bounds the cost of one peer's messages, and separately that of its calls, with a burst of one second.
	MaxCostPerSecond = 8 << 20
	// InvalidInputCost allows a peer one invalid input per second, also across reconnections.
	InvalidInputCost = MaxCostPerSecond
)

var (
	peerLimit = Limit{Rate: MaxCostPerSecond, Burst: MaxCostPerSecond}
	// All peers that the node has not requested as neighbours share sharedLimit. Each of them also has reservedLimit,
	// which covers an honest peer's ordinary input however much the others send.
	sharedLimit   = Limit{Rate: 2 * MaxCostPerSecond, Burst: 4 * MaxCostPerSecond}
	reservedLimit = Limit{Rate: 64 << 10, Burst: 2 << 20}
)

// Budgets bounds the cost of the peers' input. A driver reads no control message of a peer until the delay that Charge
// returns has passed, and serves no call until that of ChargeCall has. The zero value is ready for use.
type Budgets struct {
	peers     map[budgetKey]*peerBudget
	shared    Bucket
	requested [machine.PurposeCount][]genesis.Participant
}

// budgetKey keeps calls apart from messages. Many calls wait at once, and their debt would delay each later message.
type budgetKey struct {
	peer   genesis.Participant
	isCall bool
}

type peerBudget struct {
	total, reserved Bucket
	suspendedUntil  time.Duration
}

// Charge adds cost, which may be 0, to the messages of peer. It returns the time until the next one may be processed.
func (b *Budgets) Charge(now time.Duration, peer genesis.Participant, cost int) time.Duration {
	return b.chargeBudget(now, budgetKey{peer, false}, cost)
}

// ChargeCall is Charge for the calls of peer.
func (b *Budgets) ChargeCall(now time.Duration, peer genesis.Participant, cost int) time.Duration {
	return b.chargeBudget(now, budgetKey{peer, true}, cost)
}

func (b *Budgets) chargeBudget(now time.Duration, key budgetKey, cost int) time.Duration {
	budget := b.peers[key]
	if budget == nil {
		if b.peers == nil {
			b.peers = map[budgetKey]*peerBudget{}
		}
		budget = new(peerBudget)
		b.peers[key] = budget
	}
	if tokens := float64(cost); cost > 0 {
		delay := budget.total.Charge(now, peerLimit, tokens)
		switch {
		case b.isRequested(key.peer):
		case budget.reserved.GetDelay(now, reservedLimit, tokens) <= b.shared.GetDelay(now, sharedLimit, tokens):
			delay = max(delay, budget.reserved.Charge(now, reservedLimit, tokens))
		default:
			delay = max(delay, b.shared.Charge(now, sharedLimit, tokens))
		}
		budget.suspendedUntil = max(budget.suspendedUntil, now+delay)
	}
	return max(budget.suspendedUntil-now, 0)
}

// ApplyOutput takes the neighbour requests, charges and disconnections of a replica's output.
func (b *Budgets) ApplyOutput(now time.Duration, output *machine.Output) {
	for _, request := range output.Neighbors {
		b.requested[request.Purpose] = slices.Clone(request.Peers)
	}
	for _, charge := range output.Charges {
		b.Charge(now, charge.Peer, charge.Cost)
	}
	for _, disconnect := range output.Disconnects {
		b.Charge(now, disconnect.Peer, InvalidInputCost)
	}
}

func (b *Budgets) isRequested(peer genesis.Participant) bool {
	return slices.ContainsFunc(b.requested[:], func(peers []genesis.Participant) bool { return slices.Contains(peers, peer) })
}
