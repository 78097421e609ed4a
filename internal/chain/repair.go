package chain

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/internal/store"
)

// scrubInterval is how long damage to an archived round that nobody reads can go unnoticed.
const scrubInterval = 24 * time.Hour

// runScrubber sets Head.FirstDamagedRound. It reads the whole archive at the start and once per
// scrubInterval, and checks its index whenever a reader has met a gap.
func (c *Chain) runScrubber(ctx context.Context) {
	ticks := time.Tick(scrubInterval)
	for {
		for round := uint64(1); round <= c.GetHead().CertifiedRound && ctx.Err() == nil; round++ {
			if c.GetArchive().LacksRound(round) {
				c.writeMutex.Lock()
				c.updateDamagedRound(round)
				c.writeMutex.Unlock()
				break
			}
		}
		select {
		case <-ctx.Done():
			return
		case <-c.scrubRequests:
		case <-ticks:
			c.GetArchive().DropIndexes()
		}
	}
}

func (c *Chain) requestScrub() {
	select {
	case c.scrubRequests <- struct{}{}:
	default:
	}
}

func (c *Chain) handleGap() {
	if head := c.GetHead(); head != nil && head.FirstDamagedRound == 0 {
		c.requestScrub()
	}
}

// updateDamagedRound requires c.writeMutex, and that no earlier round is known to be damaged.
func (c *Chain) updateDamagedRound(round uint64) {
	head := *c.GetHead()
	if round > head.CertifiedRound || !c.GetArchive().LacksRound(round) {
		round = 0
		c.requestScrub()
	}
	if head.FirstDamagedRound != round {
		head.FirstDamagedRound = round
		c.replaceHead(&head)
	}
}

// repairDecision stores the decision of head.FirstDamagedRound. It must link to the stored decisions on both sides.
func (c *Chain) repairDecision(head *Head, decision certificate.Decision) error {
	statement, archive := decision.Statement, c.GetArchive()
	if err := decision.Verify(head.GetConfig(statement.Round)); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	previous, previousError := archive.GetDecision(statement.Round - 1)
	next, nextError := archive.GetDecision(statement.Round + 1)
	followsPrevious := previousError != nil || previous.Statement.Digest() == statement.PreviousDigest
	precedesNext := nextError != nil || next.Statement.PreviousDigest == statement.Digest()
	if !followsPrevious || !precedesNext {
		return fmt.Errorf("%w: the decision of round %d is not on the archived chain", ErrInvalid, statement.Round)
	}
	return archive.PutDecision(decision)
}

// repairModel stores the model certificate of head.FirstDamagedRound, unless its decision is still missing.
func (c *Chain) repairModel(head *Head, model certificate.Model) error {
	round := model.Statement.Round
	decision, err := c.GetArchive().GetDecision(round)
	if errors.Is(err, store.ErrNotFound) {
		return nil
	} else if err != nil {
		return err
	}
	if err := model.Verify(head.GetConfig(round), decision.Statement); err != nil {
		return fmt.Errorf("%w: %w", ErrInvalid, err)
	}
	if err := c.GetArchive().PutModel(model); err != nil {
		return err
	}
	c.updateDamagedRound(round + 1)
	return nil
}
