package chain

import (
	"fmt"

	"github.com/jinhollow/jinhollow/certificate"
)

// AddRounds stores the longest sequence of rounds that verify and extend the chain, with a few fsyncs in all, and then
// moves the head once. decisions and models hold consecutive rounds. Its only errors are those of the disk.
func (c *Chain) AddRounds(decisions []certificate.Decision, models []certificate.Model) error {
	// A second copy of a batch waits here, and then needs no verification. That runs without writeMutex, which the event loop takes.
	c.batchMutex.Lock()
	defer c.batchMutex.Unlock()
	_, decisions, models = c.GetHead().followRounds(decisions, models, func(head *Head, decision certificate.Decision, model certificate.Model) bool {
		return decision.Verify(head.Config) == nil && model.Verify(head.Config, decision.Statement) == nil
	})
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	head := c.GetHead()
	next, decisions, models := head.followRounds(decisions, models, func(*Head, certificate.Decision, certificate.Model) bool { return true })
	if len(decisions) == 0 {
		return nil
	}
	if err := c.GetArchive().PutRounds(decisions, models); err != nil {
		return fmt.Errorf("store the certificates of rounds %d to %d: %w", head.CertifiedRound+1, next.CertifiedRound, err)
	}
	if err := saveChangedBans(c.fileSystem, head.Bans, next); err != nil {
		return err
	}
	c.replaceHead(next)
	return nil
}

// followRounds returns the rounds that extend h up to the first that is not valid, and the Head after them.
func (h *Head) followRounds(
	decisions []certificate.Decision, models []certificate.Model, isValid func(*Head, certificate.Decision, certificate.Model) bool,
) (*Head, []certificate.Decision, []certificate.Model) {
	start := 0
	for start < len(decisions) && decisions[start].Statement.Round <= h.CertifiedRound {
		start++
	}
	end := start
	for ; end < len(decisions); end++ {
		decision, decided := decisions[end], *h
		isNext := decision.Statement.Round == h.CertifiedRound+1 && h.checkExtendedBy(decision) == nil
		if !isNext || h.Decision != nil && h.Decision.Statement != decision.Statement || !isValid(h, decision, models[end]) {
			break
		}
		decided.Decision = &decision
		h = decided.advance(models[end])
	}
	return h, decisions[start:end], models[start:end]
}
