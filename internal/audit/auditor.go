// Package audit decides whether a full node endorses an update.
//
// The format, base model and norm checks read every piece once and give the same result at every
// receiver. All other checks read a private sample of the blocks of the node's home stripes, so
// their cost does not grow with the model, and a lab cannot aim at the sample. They compare an
// update with earlier updates and with the population of updates of a round. None needs the
// node's own lab to have trained. docs/protocol.md defines the checks.
package audit

import (
	"log/slog"
	"sync"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/codec"
	"github.com/jinhollow/jinhollow/internal/model"
	"github.com/jinhollow/jinhollow/internal/protocol/availability"
	"github.com/jinhollow/jinhollow/internal/store"
	"github.com/jinhollow/jinhollow/signing"
)

// Options configures Open.
type Options struct {
	FS store.FS
	// Directory holds the history.
	Directory string
	// Secret seeds the sample and the sketches. It must be private and the same after a restart.
	Secret [32]byte
	// Logger may be nil.
	Logger *slog.Logger
}

// Auditor holds one node's history of updates. It and its rounds are safe for concurrent use.
type Auditor struct {
	secret [32]byte

	mutex   sync.Mutex // Guards the fields below and the mutable fields of every Round.
	sampler *sampler
	history *history
}

// Open loads the history. A corrupt history file is discarded with a warning: without it the node
// refuses less, but no promise depends on it.
func Open(options Options) (*Auditor, error) {
	if options.Logger == nil {
		options.Logger = slog.New(slog.DiscardHandler)
	}
	history, err := loadHistory(options)
	if err != nil {
		return nil, err
	}
	return &Auditor{secret: options.Secret, history: history}, nil
}

// Close closes the history files.
func (a *Auditor) Close() error { return a.history.closeFiles() }

// RoundOptions configures OpenRound.
type RoundOptions struct {
	Config *genesis.Config
	Round  uint64
	// Base is the state after round Round-1. It is read only during OpenRound.
	Base     *model.State
	BaseHash signing.Hash
	// Seed orders near-identical updates. It is the same at every node.
	Seed signing.Hash
	// HomeStripes are the stripes on which the node's approval rests: its sure stripes on a fixed ring, and
	// the result of ExtendHomeStripe with drawn holders.
	HomeStripes availability.StripeSet
}

// ExtendHomeStripe returns homeStripe and as many following stripes as a full sample needs.
func ExtendHomeStripe(layout codec.Layout, homeStripe int) (stripes availability.StripeSet) {
	for offset, blockCount := 0, 0; offset < layout.StripeCount && blockCount < maxSampleBlocks; offset++ {
		stripe := (homeStripe + offset) % layout.StripeCount
		stripes = stripes.With(stripe)
		blockCount += layout.BlockCount(stripe)
	}
	return stripes
}

// OpenRound starts the audit of one round.
func (a *Auditor) OpenRound(options RoundOptions) *Round {
	layout := availability.GetCodecLayout(options.Config)
	round := &Round{
		auditor: a, config: options.Config, number: options.Round, baseHash: options.BaseHash, layout: layout,
		seed: options.Seed, homeStripes: options.HomeStripes, entriesByKey: map[entryKey]*entry{},
	}
	for participant := range options.Config.Members {
		if options.Config.IsActive(genesis.Participant(participant)) {
			round.memberCount++
		}
	}

	round.probes = newProbes(a.secret, layout, options.Base)

	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.sampler == nil || a.sampler.layout.StripeCount != layout.StripeCount || a.sampler.stripes != round.homeStripes {
		a.sampler = newSampler(a.secret, layout, round.homeStripes)
	}
	round.sampler = a.sampler
	round.view = a.history.openRound(round, options.Base)
	return round
}

// Verdict is a result of auditing one update. A refusal covers the whole update, and may follow other verdicts on it.
type Verdict struct {
	Header certificate.Header
	// Stripes holds the pieces to endorse.
	Stripes availability.StripeSet
	// IsApproved reports that the update has passed the checks on the home stripes.
	IsApproved bool
	// Refusal excludes Stripes and IsApproved.
	Refusal *Refusal
}
