// Package chain holds a node's certified history: for every round from 1 on,
// without gaps, the decision certificate and then the model certificate. It
// derives from them the configuration and the bans of the round in progress.
package chain

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/store"
	"github.com/jinhollow/jinhollow/signing"
)

// ErrInvalid marks a certificate that does not verify, as opposed to a disk error.
var ErrInvalid = errors.New("invalid certificate")

// Head is an immutable snapshot of the end of the chain. All of it is durable.
type Head struct {
	// CertifiedRound is the last round with a model certificate. PreviousDigest
	// is the digest of its decision, and ModelHash the hash of its model.
	CertifiedRound uint64
	PreviousDigest signing.Hash
	ModelHash      signing.Hash
	// Config, Seed and Bans are in force in round CertifiedRound+1.
	Config *genesis.Config
	Seed   signing.Hash
	Bans   certificate.Bans
	// Decision is that of round CertifiedRound+1, or nil.
	Decision *certificate.Decision

	configs    []*genesis.Config // ordered by FirstRound
	superseded chan struct{}
}

// DecidedRound returns the last round with a decision certificate.
func (h *Head) DecidedRound() uint64 {
	if h.Decision != nil {
		return h.CertifiedRound + 1
	}
	return h.CertifiedRound
}

// RoundContext returns the context of round CertifiedRound+1.
func (h *Head) RoundContext() certificate.RoundContext {
	return certificate.RoundContext{
		Config: h.Config, Round: h.CertifiedRound + 1, PreviousDigest: h.PreviousDigest, Seed: h.Seed, Bans: h.Bans,
	}
}

// Superseded is closed when a later Head exists.
func (h *Head) Superseded() <-chan struct{} { return h.superseded }

// GetConfig returns the configuration of a round up to CertifiedRound+1.
func (h *Head) GetConfig(round uint64) *genesis.Config {
	for _, config := range slices.Backward(h.configs) {
		if config.FirstRound <= round {
			return config
		}
	}
	return h.configs[0]
}

// Chain is safe for concurrent use.
type Chain struct {
	fileSystem store.FS
	writeMutex sync.Mutex
	archive    atomic.Pointer[store.Archive]
	head       atomic.Pointer[Head]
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
	c := &Chain{fileSystem: fileSystem}
	c.archive.Store(archive)
	c.head.Store(head)
	return c, nil
}

func loadHead(fileSystem store.FS, archive *store.Archive, config *genesis.Config) (*Head, error) {
	head := &Head{
		CertifiedRound: archive.LastModelRound(),
		PreviousDigest: config.NetworkID,
		Seed:           config.NetworkID,
		ModelHash:      config.Model.InitialHash,
		configs:        []*genesis.Config{config},
		superseded:     make(chan struct{}),
	}
	for _, transition := range archive.ListTransitions(head.CertifiedRound + 1) {
		var err error
		if config, err = transition.Verify(config); err != nil {
			return nil, fmt.Errorf("archived transition: %w", err)
		}
		head.configs = append(head.configs, config)
	}
	head.Config = config
	if head.CertifiedRound > 0 {
		model, err := archive.GetModel(head.CertifiedRound)
		if err != nil {
			return nil, err
		}
		head.PreviousDigest, head.ModelHash = model.Statement.DecisionDigest, model.Statement.ModelHash
		last, err := archive.GetDecision(head.CertifiedRound)
		if err != nil {
			return nil, err
		}
		head.Seed = last.Statement.GetNextSeed()
		if head.Bans, err = loadBans(fileSystem, archive, head); err != nil {
			return nil, err
		}
	}
	if archive.LastDecisionRound() > head.CertifiedRound {
		decision, err := archive.GetDecision(head.CertifiedRound + 1)
		if err != nil {
			return nil, err
		}
		head.Decision = &decision
	}
	return head, nil
}

// Reopen replaces the archive's files, which refuse all writes after one has failed.
func (c *Chain) Reopen() error {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	archive, err := store.OpenArchive(c.fileSystem)
	if err != nil {
		return err
	}
	return c.archive.Swap(archive).Close()
}

// Close closes the archive.
func (c *Chain) Close() error { return c.archive.Load().Close() }

// Head returns the current end of the chain.
func (c *Chain) Head() *Head { return c.head.Load() }

// Archive returns the stored certificates and evidence. Only AddDecision and
// AddModel may add certificates to it.
func (c *Chain) Archive() *store.Archive { return c.archive.Load() }

// AddDecision verifies and stores the decision of the round in progress. It
// ignores the decision of any other round, and a second one.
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
	head := *c.Head()
	round := decision.Statement.Round
	if head.Decision != nil || round != head.CertifiedRound+1 {
		return nil
	}
	if !trusted {
		if err := decision.Verify(head.Config); err != nil {
			return fmt.Errorf("%w: %w", ErrInvalid, err)
		}
	}
	if decision.Statement.PreviousDigest != head.PreviousDigest {
		return fmt.Errorf("%w: the decision of round %d follows digest %s, expected %s",
			ErrInvalid, round, decision.Statement.PreviousDigest, head.PreviousDigest)
	}
	if err := c.Archive().PutDecision(decision); err != nil {
		return fmt.Errorf("store the decision of round %d: %w", round, err)
	}
	head.Decision = &decision
	c.replaceHead(&head)
	return nil
}

// AddModel verifies and stores the model certificate of the round in progress.
// It ignores that of any other round, and one that precedes its decision.
func (c *Chain) AddModel(model certificate.Model) error { return c.addModel(model, false) }

// AddTrustedModel is AddModel for a certificate that the caller has verified.
func (c *Chain) AddTrustedModel(model certificate.Model) error { return c.addModel(model, true) }

func (c *Chain) addModel(model certificate.Model, trusted bool) error {
	c.writeMutex.Lock()
	defer c.writeMutex.Unlock()
	head := c.Head()
	round := model.Statement.Round
	if head.Decision == nil || round != head.CertifiedRound+1 {
		return nil
	}
	if !trusted {
		if err := model.Verify(head.Config, head.Decision.Statement); err != nil {
			return fmt.Errorf("%w: %w", ErrInvalid, err)
		}
	}
	context := head.RoundContext().Advance(*head.Decision)
	next := &Head{
		CertifiedRound: round,
		PreviousDigest: model.Statement.DecisionDigest,
		ModelHash:      model.Statement.ModelHash,
		Config:         context.Config,
		Seed:           context.Seed,
		Bans:           context.Bans,
		configs:        head.configs,
	}
	if next.Config != head.Config {
		next.configs = append(slices.Clip(head.configs), next.Config)
	}
	if err := c.Archive().PutModel(model); err != nil {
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
