package modelstore

import (
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/aggregation"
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
			if b.admit(start.Add(step.elapsed), step.round, step.peer, chunk) {
				b.charge(step.peer, chunk, aggregation.ChunkBytes, checkpointChunks*aggregation.ChunkBytes)
				servedCount++
			}
		}
		if servedCount != step.expectedCount {
			t.Errorf("%s: served %d chunks, expected %d", step.name, servedCount, step.expectedCount)
		}
	}
}
