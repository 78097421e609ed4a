// Package audit decides whether a full node endorses the pieces of an update, and whether it approves the update.
//
// All its checks but one are exact. That one refuses an update whose signs nearly repeat those of another (signs.go). The
// audit never asks whether an update is useful: package model weights it by what the labs measure. docs/protocol.md defines the checks.
package audit

import (
	"cmp"
	"log/slog"
	"sync"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/fingerprint"
	"github.com/jinhollow/jinhollow/internal/protocol/availability"
	"github.com/jinhollow/jinhollow/internal/store"
	"github.com/jinhollow/jinhollow/signing"
)

// Options configures Open.
type Options struct {
	FS store.FS
	// Directory holds the history.
	Directory string
	// Secret seeds the sample. It must be private and the same after a restart.
	Secret [32]byte
	// GetTable returns the certified table of an earlier round. It is called from any goroutine.
	GetTable func(round uint64) (certificate.Table, error)
	// IsUnapplied reports whether an update of participant with the given fingerprint was accepted on the base model of
	// round before. It is called from any goroutine. If it is nil, every repeat is an exact replay.
	IsUnapplied func(round uint64, participant genesis.Participant, value fingerprint.Fingerprint) bool
	// Logger may be nil.
	Logger *slog.Logger
}

// Auditor holds one node's history of updates. It and its rounds are safe for concurrent use.
type Auditor struct {
	options              Options
	acceptedFingerprints acceptedFingerprints

	mutex   sync.Mutex
	history history
}

// Open loads the history. A file that cannot be read is skipped with a warning: without it the node refuses less.
func Open(options Options) (*Auditor, error) {
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	a := &Auditor{options: options, acceptedFingerprints: acceptedFingerprints{getTable: options.GetTable, logger: options.Logger}}
	a.history.options = options
	if err := a.history.load(); err != nil {
		return nil, err
	}
	return a, nil
}

// RoundOptions configures OpenRound.
type RoundOptions struct {
	Config   *genesis.Config
	Round    uint64
	BaseHash signing.Hash
	// Seed orders near-identical updates. It is the same at every node.
	Seed signing.Hash
	// AuditStripes are the stripes on which the node's approval rests. There is at least one.
	AuditStripes availability.StripeSet
}

// OpenRound starts the audit of one round.
func (a *Auditor) OpenRound(options RoundOptions) *Round {
	layout := availability.GetCodecLayout(options.Config)
	r := &Round{
		RoundOptions: options, auditor: a, layout: layout,
		sample: drawSample(a.options.Secret, layout, options.AuditStripes), entries: map[certificate.Header]*entry{},
		compared: roundSigns{round: options.Round, baseHash: options.BaseHash}, distances: map[genesis.Participant]float32{},
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	r.earlierRounds = a.history.listRounds(options.Round, r.sample.id)
	return r
}

// Verdict is a result of auditing one update. A refusal covers the whole update, and may follow other verdicts on it.
type Verdict struct {
	Header certificate.Header
	// Stripes holds the pieces to endorse.
	Stripes availability.StripeSet
	// IsApproved reports that the update has passed the checks on the audit stripes.
	IsApproved bool
	// Refusal excludes Stripes and IsApproved.
	Refusal *Refusal
}
