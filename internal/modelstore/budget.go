package modelstore

import (
	"errors"
	"sync"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/model"
	"github.com/jinhollow/jinhollow/internal/protocol/aggregation"
	"github.com/jinhollow/jinhollow/internal/protocol/resource"
)

// A peer's budget is measured in checkpoints, or in the larger unit of getBudgetUnit.
const (
	budgetCapacity = 4
	budgetPerCycle = 0.25
	// budgetRefillTime adds one checkpoint, also while no round finishes.
	budgetRefillTime = 10 * time.Minute
	// reserveRefillTime adds one checkpoint to the reserve, which all full nodes share from reserveDelay after a
	// round's deadline. By then the round's own transfers have usually ended.
	reserveRefillTime = 10 * time.Second
	reserveDelay      = 30 * time.Second
	// minBudgetUnit stands for a smaller checkpoint, whose responses consist mostly of overhead.
	minBudgetUnit = 16 << 20
	// cyclesPerUnit times the aggregates of a cycle fit into one unit, so that a round adds four aggregates to a budget.
	cyclesPerUnit = 16

	// A peer gets one chunk at most maxRepeats times per repeatWindow, of the first maxTrackedChunks that it requests in it.
	maxRepeats       = 3
	repeatWindow     = 10 * time.Second
	maxTrackedChunks = 256
)

var (
	budgetLimit  = resource.Every(budgetRefillTime, budgetCapacity)
	reserveLimit = resource.Every(reserveRefillTime, 1)
)

var errOverBudget = errors.New("the caller has exceeded its budget for blobs")

type chunkID struct {
	blob  aggregation.Blob
	index int
}

// budgets bounds the bytes that each peer downloads. It is safe for concurrent use.
type budgets struct {
	fragmentCount int

	mutex sync.Mutex
	peers map[genesis.Participant]*budget
	// reserve pays for the peers whose own budget is spent. Its times count from createdAt.
	reserve   resource.Bucket
	createdAt time.Time
	// awaitingSince is the time of the first request of a full node after the deadline of awaitingRound.
	awaitingRound uint64
	awaitingSince time.Time
	// unitBytes is getBudgetUnit of unitRound.
	unitRound uint64
	unitBytes int64
}

type budget struct {
	checkpoints resource.Bucket
	// age is the time from createdAt to the last request, and round the last one for which checkpoints was refunded.
	createdAt time.Time
	age       time.Duration
	round     uint64
	// usesReserve says that the last request was admitted on the reserve.
	usesReserve bool

	windowStart  time.Time
	repeatCounts map[chunkID]int
}

// admit reports whether peer may be sent chunk now, when certifiedRound is the node's last. mayBeAwaited says
// that a round past its deadline may be waiting for peer, whose earlier downloads a crash may have discarded.
func (b *budgets) admit(now time.Time, certifiedRound uint64, peer genesis.Participant, chunk chunkID, mayBeAwaited bool) bool {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.peers == nil {
		b.peers, b.createdAt = map[genesis.Participant]*budget{}, now
	}
	if b.peers[peer] == nil {
		b.peers[peer] = &budget{createdAt: now}
	}
	own := b.peers[peer]
	certifiedRound = max(certifiedRound, own.round)
	own.checkpoints.Refund(float64(certifiedRound-own.round) * getBudgetPerRound(b.fragmentCount))
	own.age, own.round = now.Sub(own.createdAt), certifiedRound
	if now.Sub(own.windowStart) >= repeatWindow {
		own.windowStart, own.repeatCounts = now, map[chunkID]int{}
	}
	hasBalance := own.checkpoints.GetBalance(own.age, budgetLimit) > 0
	if mayBeAwaited && b.awaitingRound <= certifiedRound {
		b.awaitingRound, b.awaitingSince = certifiedRound+1, now
	}
	mayUseReserve := mayBeAwaited && now.Sub(b.awaitingSince) >= reserveDelay
	own.usesReserve = !hasBalance && mayUseReserve && b.reserve.GetBalance(now.Sub(b.createdAt), reserveLimit) > 0
	return (hasBalance || own.usesReserve) && own.repeatCounts[chunk] < maxRepeats
}

// charge counts an admitted response of byteCount bytes.
func (b *budgets) charge(peer genesis.Participant, chunk chunkID, byteCount int, unitBytes int64) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	own := b.peers[peer]
	if cost := convertToBudgetUnits(int64(byteCount), unitBytes); own.usesReserve {
		b.reserve.Charge(own.createdAt.Add(own.age).Sub(b.createdAt), reserveLimit, cost)
	} else {
		own.checkpoints.Charge(own.age, budgetLimit, cost)
	}
	if len(own.repeatCounts) < maxTrackedChunks || own.repeatCounts[chunk] > 0 {
		own.repeatCounts[chunk]++
	}
}

func getBudgetPerRound(fragmentCount int) float64 {
	return budgetPerCycle / float64(max(fragmentCount, 1))
}

// getBudgetUnit returns the bytes of one unit in round. Every aggregate has scores and signatures for each member, so those of
// a large roster with small fragments can exceed a checkpoint.
func getBudgetUnit(config *genesis.Config, round uint64) int64 {
	cycleBytes := int64(config.Settings.GetFragmentCount()) * GetAggregateSize(config, round)
	return max(model.GetCheckpointSize(config, round), cyclesPerUnit*cycleBytes, minBudgetUnit)
}

// getCachedUnit is getBudgetUnit, whose time grows with the roster. round must be positive.
func (b *budgets) getCachedUnit(config *genesis.Config, round uint64) int64 {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	if b.unitRound != round {
		b.unitRound, b.unitBytes = round, getBudgetUnit(config, round)
	}
	return b.unitBytes
}

func convertToBudgetUnits(byteCount, unitBytes int64) float64 {
	return float64(byteCount) / float64(unitBytes)
}
