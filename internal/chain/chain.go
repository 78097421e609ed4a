// Package chain holds a node's certified history: for every round from 1 on,
// without gaps, the decision certificate and then the model certificate. It
// derives from them the configuration and the bans of the round in progress.
package chain

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/store"
)

// ErrInvalid marks a certificate that does not verify, as opposed to a disk error.
var ErrInvalid = errors.New("invalid certificate")

// Chain is safe for concurrent use.
type Chain struct {
	fileSystem store.FS
	batchMutex sync.Mutex // taken before writeMutex
	writeMutex sync.Mutex
	archive    atomic.Pointer[store.Archive]
	head       atomic.Pointer[Head]
	unapplied  unappliedIndex

	scrubRequests chan struct{}
	stopScrubber  context.CancelFunc
	scrubber      sync.WaitGroup
}

// Open loads the chain of the network that genesisConfig founds.
func Open(fileSystem store.FS, genesisConfig *genesis.Config) (*Chain, error) {
	archive, err := store.OpenArchive(fileSystem)
	if err != nil {
		return nil, err
	}
	head, err := loadHead(fileSystem, archive, genesisConfig)
	if err != nil {
		return nil, errors.Join(err, archive.Close())
	}
	ctx, stop := context.WithCancel(context.Background())
	c := &Chain{fileSystem: fileSystem, scrubRequests: make(chan struct{}, 1), stopScrubber: stop}
	archive.OnLost, head.superseded = c.handleGap, make(chan struct{})
	c.archive.Store(archive)
	c.head.Store(head)
	c.scrubber.Go(func() { c.runScrubber(ctx) })
	c.scrubber.Go(func() { c.retryUnreadableRecords(ctx) })
	return c, nil
}

// Reopen replaces the archive's files, which refuse all writes after one has failed. It restores from memory what they
// have lost, and has the scrubber find the rest.
func (c *Chain) Reopen() error {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	archive, err := c.GetArchive().Reopen(c.fileSystem)
	if err != nil {
		return err
	}
	c.archive.Store(archive)
	if decision := c.GetHead().Decision; decision != nil {
		err = archive.PutDecision(*decision)
	}
	c.requestScrub()
	return err
}

// Close closes the archive.
func (c *Chain) Close() error {
	c.stopScrubber()
	c.scrubber.Wait()
	return c.archive.Load().Close()
}

// GetHead returns the current end of the chain.
func (c *Chain) GetHead() *Head { return c.head.Load() }

// GetActivity returns the activity with which a round up to the one in progress starts.
func (c *Chain) GetActivity(round uint64) (certificate.Activity, error) {
	head := c.GetHead()
	if round == head.CertifiedRound+1 {
		return head.Activity, nil
	} else if round <= 1 {
		return "", nil
	}
	previous, err := c.GetArchive().GetDecision(round - 1)
	return previous.Statement.Activity.Advance(head.GetConfig(round-1), head.GetConfig(round)), err
}

// GetArchive returns the stored certificates and evidence. Only the Chain
// may add certificates to it.
func (c *Chain) GetArchive() *store.Archive { return c.archive.Load() }

// AddDecision verifies and stores the decision of the round in progress or of
// a damaged round. It ignores the decision of any other round, and a second one.
func (c *Chain) AddDecision(decision certificate.Decision) error {
	return c.addDecision(decision, false)
}

// AddTrustedDecision is AddDecision for signatures that the caller has verified.
func (c *Chain) AddTrustedDecision(decision certificate.Decision) error {
	return c.addDecision(decision, true)
}

func (c *Chain) addDecision(decision certificate.Decision, trusted bool) error {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	head := *c.GetHead()
	round := decision.Statement.Round
	if c.isDamaged(round) {
		return c.repairDecision(&head, decision)
	}
	if head.Decision != nil || round != head.CertifiedRound+1 {
		return nil
	}
	if !trusted {
		if err := decision.Verify(head.Config); err != nil {
			return fmt.Errorf("%w: %w", ErrInvalid, err)
		}
	}
	if err := head.checkExtendedBy(decision); err != nil {
		return err
	}
	if err := c.GetArchive().PutDecision(decision); err != nil {
		return fmt.Errorf("store the decision of round %d: %w", round, err)
	}
	head.Decision = &decision
	c.replaceHead(&head)
	return nil
}

// AddModel verifies and stores the model certificate of the round in progress or of
// a damaged round. It ignores that of any other round, and one that precedes its decision.
func (c *Chain) AddModel(model certificate.Model) error { return c.addModel(model, false) }

// AddTrustedModel is AddModel for a certificate that the caller has verified.
func (c *Chain) AddTrustedModel(model certificate.Model) error { return c.addModel(model, true) }

func (c *Chain) addModel(model certificate.Model, trusted bool) error {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	head := c.GetHead()
	round := model.Statement.Round
	if c.isDamaged(round) {
		return c.repairModel(head, model)
	}
	if head.Decision == nil || round != head.CertifiedRound+1 {
		return nil
	}
	if !trusted {
		if err := model.Verify(head.Config, head.Decision.Statement); err != nil {
			return fmt.Errorf("%w: %w", ErrInvalid, err)
		}
	}
	next := head.advance(model)
	if err := c.GetArchive().PutModel(model); err != nil {
		return fmt.Errorf("store the model certificate of round %d: %w", round, err)
	}
	if err := saveChangedBans(c.fileSystem, head.Bans, next); err != nil {
		return err
	}
	c.replaceHead(next)
	return nil
}

func (c *Chain) replaceHead(head *Head) {
	head.superseded = make(chan struct{})
	close(c.head.Swap(head).superseded)
}
