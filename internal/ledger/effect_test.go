package ledger

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestUndoneRoundsMatchReplayOfHistory(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 200 {
		var rollbacks Rollbacks
		ancestors := [][]uint64{nil} // by round: the rounds whose updates its model contains
		for round := uint64(1); round <= 20; round++ {
			next := append(slices.Clone(ancestors[round-1]), round)
			if random.IntN(5) == 0 {
				target := random.Uint64N(round)
				rollbacks, next = append(rollbacks, Rollback{round, target}), ancestors[target]
			}
			ancestors = append(ancestors, next)
		}
		for round := uint64(1); round <= 20; round++ {
			if isUndone := rollbacks.FindUndoing(round) != nil; isUndone == slices.Contains(ancestors[20], round) {
				t.Fatalf("rollbacks %v: round %d is undone: %t, but the last model contains %v", rollbacks, round, isUndone, ancestors[20])
			}
		}
	}
}
