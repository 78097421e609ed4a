package resource

import (
	"maps"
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
	// TimePerCost is the CPU time of one unit of cost.
	TimePerCost = 4 * time.Nanosecond
	// MaxDelay bounds a peer's debt, and with it the time for which past input delays its next one.
	MaxDelay = 16 * time.Second
	// maxSharedDelay bounds the debt of the shared bucket.
	maxSharedDelay = time.Second
	// contenderTimeout is the time after its delay for which a peer still counts as a user of the shared bucket.
	contenderTimeout = 100 * time.Millisecond
)

var (
	peerLimit = Limit{Rate: MaxCostPerSecond, Burst: MaxCostPerSecond}
	// All peers that the node has not requested as neighbours share sharedLimit. Each of them also has reservedLimit,
	// which covers an honest peer's ordinary input however much the others send. While the shared bucket is in debt, those
	// that use it get equal shares of its rate, so none waits for the debt of another.
	sharedLimit   = Limit{Rate: 2 * MaxCostPerSecond, Burst: 4 * MaxCostPerSecond}
	reservedLimit = Limit{Rate: 64 << 10, Burst: 2 << 20}
	// payloadLimit bounds the useless bytes on a peer's payload channel. The burst covers the answers to withdrawn requests.
	payloadLimit = Limit{Rate: MaxCostPerSecond, Burst: 8 * MaxCostPerSecond}
)

// Budgets bounds the cost of the peers' input. A driver reads no control message of a peer until the delay that Charge
// returns has passed, and serves no call until that of ChargeCall has. The zero value is ready for use.
type Budgets struct {
	peers     map[budgetKey]*peerBudget
	shared    Bucket
	requested [machine.PurposeCount][]genesis.Participant
	// contenders holds, for the budgets that use the shared bucket, when they stop counting.
	contenders  map[budgetKey]time.Duration
	nextPruning time.Duration
	config      *genesis.Config
}

// budgetKey keeps calls apart from messages. Many calls wait at once, and their debt would delay each later message.
type budgetKey struct {
	peer   genesis.Participant
	isCall bool
}

type peerBudget struct {
	total, reserved, share Bucket
	// payload is used only in the budget of messages.
	payload        Bucket
	suspendedUntil time.Duration
}

// Charge adds cost, which may be 0, to the messages of peer. It returns the time until the next one may be processed.
func (b *Budgets) Charge(now time.Duration, peer genesis.Participant, cost int) time.Duration {
	return b.chargeBudget(now, budgetKey{peer, false}, cost)
}

// ChargeCall is Charge for the calls of peer.
func (b *Budgets) ChargeCall(now time.Duration, peer genesis.Participant, cost int) time.Duration {
	return b.chargeBudget(now, budgetKey{peer, true}, cost)
}

// ChargePayload counts the bytes of a payload message, of which each useful one pays for a useless one. It returns the
// time until the next payload message may be processed. It delays neither control messages nor calls.
func (b *Budgets) ChargePayload(now time.Duration, peer genesis.Participant, usefulBytes, uselessBytes int) time.Duration {
	bucket := &b.getBudget(budgetKey{peer, false}).payload
	bucket.Refund(float64(usefulBytes))
	return chargeBounded(now, bucket, payloadLimit, float64(uselessBytes))
}

func (b *Budgets) getBudget(key budgetKey) *peerBudget {
	if b.peers == nil {
		b.peers, b.contenders = map[budgetKey]*peerBudget{}, map[budgetKey]time.Duration{}
	}
	if b.peers[key] == nil {
		b.peers[key] = new(peerBudget)
	}
	return b.peers[key]
}

func chargeBounded(now time.Duration, bucket *Bucket, limit Limit, tokens float64) time.Duration {
	bucket.Charge(now, limit, tokens)
	return bucket.LimitDebt(now, limit, MaxDelay)
}

func (b *Budgets) chargeBudget(now time.Duration, key budgetKey, cost int) time.Duration {
	budget := b.getBudget(key)
	if tokens := float64(cost); cost > 0 {
		delay := chargeBounded(now, &budget.total, peerLimit, tokens)
		if !b.isRequested(key.peer) && !budget.reserved.Take(now, reservedLimit, tokens) {
			delay = max(delay, b.chargeShared(now, key, tokens))
			b.contenders[key] = now + delay + contenderTimeout
		}
		budget.suspendedUntil = max(budget.suspendedUntil, now+delay)
	}
	return max(budget.suspendedUntil-now, 0)
}

// chargeShared returns the delay for tokens that exceed the reserve of an unrequested peer.
func (b *Budgets) chargeShared(now time.Duration, key budgetKey, tokens float64) time.Duration {
	if now >= b.nextPruning {
		maps.DeleteFunc(b.contenders, func(_ budgetKey, end time.Duration) bool { return end <= now })
		b.nextPruning = now + contenderTimeout
	}
	if b.shared.Take(now, sharedLimit, tokens) {
		return 0
	}
	b.contenders[key] = now
	budget, shareLimit := b.peers[key], Limit{Rate: sharedLimit.Rate / float64(len(b.contenders))}
	if budget.reserved.GetDelay(now, reservedLimit, tokens) <= budget.share.GetDelay(now, shareLimit, tokens) {
		return chargeBounded(now, &budget.reserved, reservedLimit, tokens)
	}
	b.shared.Charge(now, sharedLimit, tokens)
	b.shared.LimitDebt(now, sharedLimit, maxSharedDelay)
	return chargeBounded(now, &budget.share, shareLimit, tokens)
}

// SetConfig forgets the debts of the keys that config has replaced.
func (b *Budgets) SetConfig(config *genesis.Config) {
	if previous := b.config; previous != nil && previous != config {
		maps.DeleteFunc(b.peers, func(key budgetKey, _ *peerBudget) bool {
			return previous.IsActive(key.peer) && config.IsActive(key.peer) && previous.Members[key.peer].PublicKey != config.Members[key.peer].PublicKey
		})
	}
	b.config = config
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
