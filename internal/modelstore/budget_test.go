package modelstore

import (
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/aggregation"
	"github.com/jinhollow/jinhollow/internal/testing/testmodel"
	"github.com/jinhollow/jinhollow/internal/testing/testnetwork"
)

func TestBlobBudgets(t *testing.T) {
	const checkpointChunks = 1024
	var b budgets
	start := time.Now()
	for _, step := range []struct {
		name          string
		peer          genesis.Participant
		elapsed       time.Duration
		round         uint64
		isRepeated    bool
		expectedCount int
	}{
		{"a new peer", 1, 0, 7, false, 4 * checkpointChunks},
		{"an exhausted budget", 1, 0, 7, false, 0},
		{"another peer", 2, 0, 7, false, 4 * checkpointChunks},
		{"the next round", 1, 0, 8, false, checkpointChunks / 4},
		{"a stalled network", 1, budgetRefillTime, 8, false, checkpointChunks},
		{"a long absence", 1, 24 * time.Hour, 800, false, 4 * checkpointChunks},
		{"one chunk", 3, 0, 7, true, maxRepeats},
		{"one chunk, in the same window", 3, repeatWindow - 1, 7, true, 0},
		{"one chunk, in the next window", 3, repeatWindow, 7, true, maxRepeats},
	} {
		servedCount := 0
		for index := range 5 * checkpointChunks {
			chunk := chunkID{index: index}
			if step.isRepeated {
				chunk.index = 0
			}
			if b.admit(start.Add(step.elapsed), step.round, step.peer, chunk, false) {
				b.charge(step.peer, chunk, aggregation.ChunkBytes, checkpointChunks*aggregation.ChunkBytes)
				servedCount++
			}
		}
		if servedCount != step.expectedCount {
			t.Errorf("%s: served %d chunks, expected %d", step.name, servedCount, step.expectedCount)
		}
	}
}

func TestFullNodesShareOneReserveWhileARoundIsStalled(t *testing.T) {
	const checkpointChunks = 1024
	var b budgets
	start := time.Now()
	countServed := func(peer genesis.Participant, elapsed time.Duration, isAwaited bool) (count int) {
		for ; b.admit(start.Add(elapsed), 7, peer, chunkID{index: count}, isAwaited); count++ {
			b.charge(peer, chunkID{index: count}, aggregation.ChunkBytes, checkpointChunks*aggregation.ChunkBytes)
		}
		return count
	}
	countServed(1, 0, false)
	countServed(2, 0, false)
	if count := countServed(1, 0, true); count != 0 {
		t.Errorf("the reserve served %d chunks at the deadline, expected 0", count)
	}
	refillCount := int(checkpointChunks*reserveDelay/budgetRefillTime) + 1
	first, second := countServed(1, reserveDelay, true), countServed(2, reserveDelay, true)
	if first != checkpointChunks+refillCount || second != refillCount {
		t.Errorf("the peers got %d and %d chunks, expected %d each and one checkpoint for the first", first, second, refillCount)
	}
	if count := countServed(2, reserveDelay+reserveRefillTime, true); count < checkpointChunks || count > checkpointChunks*11/10 {
		t.Errorf("the refilled reserve served %d chunks, expected about %d", count, checkpointChunks)
	}
}

// See journal/bugs/bug-blob-budget-starves-light-nodes.md.
func TestBudgetCoversEveryAggregateOfALargeRoster(t *testing.T) {
	config := testnetwork.New(3000, 4, func(file *genesis.File) {
		file.Settings.FragmentCount = 16
		file.Model = testmodel.BuildWithSettings(file.Settings, []genesis.Tensor{{Name: "weight", Shape: []int{2000, 1000}}}, make([]float32, 2_000_000), nil)
	}).Config
	b, now := budgets{fragmentCount: 16}, time.Now()
	for round := uint64(1); round <= 200; round++ {
		chunk := chunkID{index: int(round)}
		if !b.admit(now, round-1, 9, chunk, false) {
			t.Fatalf("the aggregate of round %d is refused", round)
		}
		b.charge(9, chunk, int(GetAggregateSize(config, round)), getBudgetUnit(config, round))
	}
}
