package chain

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/internal/store"
)

const (
	// scrubInterval is how long damage to an archived round that nobody reads can go unnoticed.
	scrubInterval = 24 * time.Hour
	// repairTimeout is how long one damaged round may keep the others from being requested.
	repairTimeout = 5 * time.Second
	// maxReadRetryDelay bounds the interval of retryUnreadableRecords.
	maxReadRetryDelay = 16 * time.Second
)

// runScrubber sets Head.FirstDamagedRound. It reads the whole archive at the start and once per
// scrubInterval, and checks its index whenever a reader has met a gap.
func (c *Chain) runScrubber(ctx context.Context) {
	ticks := time.Tick(scrubInterval)
	// The search starts after skippedRound, and wraps around.
	for skippedRound := uint64(0); ; {
		var timeout <-chan time.Time
		roundCount := c.GetHead().CertifiedRound
		for index := uint64(0); index < roundCount && ctx.Err() == nil; index++ {
			if round := (skippedRound+index)%roundCount + 1; c.GetArchive().LacksRound(round) {
				c.writeMutex.Lock()
				c.updateDamagedRound(round)
				c.writeMutex.Unlock()
				break
			}
		}
		// handleGap requests no pass while FirstDamagedRound is set, so the timer must also run if this pass found no round.
		if c.GetHead().FirstDamagedRound != 0 {
			timeout = time.After(repairTimeout)
		}
		select {
		case <-ctx.Done():
			return
		case <-c.scrubRequests:
		case <-timeout:
			skippedRound = c.GetHead().FirstDamagedRound
			// LacksRound reads the disk here, so that updateDamagedRound does not while it holds c.writeMutex.
			if c.GetArchive().RetryUnreadableBlocks(skippedRound); !c.GetArchive().LacksRound(skippedRound) {
				c.writeMutex.Lock()
				c.updateDamagedRound(skippedRound)
				c.writeMutex.Unlock()
			}
		case <-ticks:
			c.GetArchive().DropIndexes()
		}
	}
}

// retryUnreadableRecords recovers what read errors have hidden from Open: evidence, and the certificates after the head.
// No peer supplies them if all nodes had the error. The delay grows, because a bad sector never becomes readable.
func (c *Chain) retryUnreadableRecords(ctx context.Context) {
	for delay := time.Second; ; delay = min(2*delay, maxReadRetryDelay) {
		lacksEvidence := c.GetArchive().RetryUnreadableEvidence()
		if mayLackRounds := c.retryUnreadableRounds(ctx); !mayLackRounds && !lacksEvidence {
			return
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(delay):
		}
	}
}

// retryUnreadableRounds advances the head through the certificates that have become readable. It reports whether more may follow.
func (c *Chain) retryUnreadableRounds(ctx context.Context) bool {
	for ctx.Err() == nil {
		round := c.GetHead().CertifiedRound + 1
		err := c.addArchivedRound(round)
		if errors.Is(err, store.ErrNotFound) {
			hasRetried := c.GetArchive().RetryUnreadableBlocks(round)
			if err = c.addArchivedRound(round); errors.Is(err, store.ErrNotFound) {
				return hasRetried
			}
		}
		if err != nil {
			break
		}
	}
	return true
}

func (c *Chain) addArchivedRound(round uint64) error {
	decision, err := c.GetArchive().GetDecision(round)
	if err == nil {
		err = c.AddDecision(decision)
	}
	if err != nil {
		return err
	}
	model, err := c.GetArchive().GetModel(round)
	if err != nil {
		return err
	}
	return c.AddModel(model)
}

// isDamaged reports whether the archive is under repair and takes the certificates of round.
func (c *Chain) isDamaged(round uint64) bool {
	head := c.GetHead()
	if round == 0 || round > head.CertifiedRound || head.FirstDamagedRound == 0 {
		return false
	}
	return round == head.FirstDamagedRound || c.GetArchive().LacksRound(round)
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

// updateDamagedRound requires c.writeMutex. If round is intact, the scrubber looks for another.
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

// repairDecision stores the decision of a damaged round. It must link to the stored decisions on both sides.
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

// repairModel stores the model certificate of a damaged round, unless its decision is still missing.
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
	if round == head.FirstDamagedRound {
		c.updateDamagedRound(round + 1)
	}
	return nil
}
