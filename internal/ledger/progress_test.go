package ledger

import (
	"errors"
	"testing"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/signing"
)

func TestStepCountFollowsRollbacksAndRoundsWithoutAStep(t *testing.T) {
	const noRollback = -1
	rounds := []struct {
		hasMoved       bool
		rollbackTarget int
		modelHash      byte
		expected       uint64
	}{
		{false, noRollback, 1, 0},
		{true, noRollback, 2, 1},
		{false, noRollback, 2, 1},
		{true, noRollback, 3, 2},
		{true, noRollback, 4, 3},
		{false, 1, 2, 1},
		{true, noRollback, 5, 2},
		{false, 0, 5, 2}, // A skip has cancelled the rollback.
		{false, 4, 4, 3}, // The target was undone.
		{false, 0, 1, 0},
	}
	history := History{
		GetConfig: func(round uint64) *genesis.Config {
			config := &genesis.Config{FirstRound: round}
			if round > 0 && rounds[round-1].rollbackTarget != noRollback {
				target := rounds[round-1].rollbackTarget
				config.Rollback = &genesis.Rollback{Round: uint64(target), ModelHash: signing.Hash{rounds[target].modelHash}}
			}
			return config
		},
		GetModelHash: func(round uint64) (signing.Hash, error) { return signing.Hash{rounds[round].modelHash}, nil },
	}
	var counter StepCounter
	errRead := errors.New("the archive is damaged")
	failRead := func(round uint64) (bool, error) {
		if round == 3 {
			return false, errRead
		}
		return rounds[round].hasMoved, nil
	}
	if _, err := counter.CountSteps(t.Context(), history, failRead, 4); !errors.Is(err, errRead) {
		t.Fatalf("the error is %v, expected %v", err, errRead)
	}
	hasMoved := func(round uint64) (bool, error) { return rounds[round].hasMoved, nil }
	for round := len(rounds) - 1; round >= 0; round-- {
		if count, err := counter.CountSteps(t.Context(), history, hasMoved, uint64(round)); err != nil || count != rounds[round].expected {
			t.Errorf("model %d has %d steps and error %v, expected %d", round, count, err, rounds[round].expected)
		}
	}
}
