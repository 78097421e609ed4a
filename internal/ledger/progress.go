package ledger

import (
	"context"
	"sync"
)

// StepCounter counts the outer steps from which each certified model descends. The zero value is ready for use, also
// by several goroutines. It reads each round once, because a later rollback does not change an earlier model's count.
type StepCounter struct {
	mutex sync.Mutex
	// counts is indexed by round.
	counts []uint64
}

// CountSteps returns the count of the model of round, which must be certified. hasMoved returns Effect.ModelMoved.
// After an error the next call continues where this one has ended.
func (c *StepCounter) CountSteps(ctx context.Context, history History, hasMoved func(round uint64) (bool, error), round uint64) (uint64, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.counts == nil {
		c.counts = []uint64{0}
	}
	for next := uint64(len(c.counts)); next <= round; next++ {
		if err := ctx.Err(); err != nil {
			return 0, err
		}
		count, err := c.countNextRound(history, hasMoved, next)
		if err != nil {
			return 0, err
		}
		c.counts = append(c.counts, count)
	}
	return c.counts[round], nil
}

func (c *StepCounter) countNextRound(history History, hasMoved func(round uint64) (bool, error), round uint64) (uint64, error) {
	if config := history.GetConfig(round + 1); config.FirstRound == round+1 && config.Rollback != nil {
		outcome, err := history.GetRollbackOutcome(round, config.Rollback)
		if err != nil || outcome == RollbackApplied {
			return c.counts[config.Rollback.Round], err
		}
	}
	isStep, err := hasMoved(round)
	if isStep {
		return c.counts[round-1] + 1, err
	}
	return c.counts[round-1], err
}
