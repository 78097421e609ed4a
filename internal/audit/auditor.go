// Package audit decides whether a full node endorses the pieces of an update, and whether it approves the update.
//
// Every check is exact, and depends only on that update and the certified tables. So all honest nodes that have the same
// pieces give the same verdict, and none waits for another lab. Whether an update is useful is no question of the audit:
// package model derives its weight and its credit from the labs' scores. docs/internals/protocol.md defines the checks.
package audit

import (
	"cmp"
	"context"
	"log/slog"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/fingerprint"
	"github.com/jinhollow/jinhollow/internal/protocol/availability"
	"github.com/jinhollow/jinhollow/internal/store"
	"github.com/jinhollow/jinhollow/signing"
)

// Options configures New. Its functions are called from any goroutine.
type Options struct {
	// GetTable returns the certified table of an earlier round.
	GetTable func(round uint64) (certificate.Table, error)
	// IsUnapplied reports whether an update of participant with the given fingerprint was accepted on the base model of
	// round before. If it is nil, every repeat is an exact replay.
	IsUnapplied func(round uint64, participant genesis.Participant, value fingerprint.Fingerprint) bool
	// FS is the data directory. If it is nil, the replay index stays in memory.
	FS store.FS
	// Logger may be nil.
	Logger *slog.Logger
}

// Auditor holds one node's replay index. It and its rounds are safe for concurrent use.
type Auditor struct {
	acceptedFingerprints acceptedFingerprints
	isUnapplied          func(uint64, genesis.Participant, fingerprint.Fingerprint) bool
}

// New returns an Auditor, which reads the tables when it first needs them.
func New(options Options) *Auditor {
	logger := cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	return &Auditor{acceptedFingerprints{getTable: options.GetTable, fileSystem: options.FS, logger: logger}, options.IsUnapplied}
}

// Prepare reads and stores the replay index for the audits of round, which would otherwise do so. They wait until it returns.
func (a *Auditor) Prepare(ctx context.Context, round uint64) {
	a.acceptedFingerprints.prepare(ctx, round)
}

// Close closes the files. No audit may follow.
func (a *Auditor) Close() { a.acceptedFingerprints.close() }

// RoundOptions configures OpenRound.
type RoundOptions struct {
	Config *genesis.Config
	Round  uint64
	// BaseHash is the model hash after round Round-1.
	BaseHash signing.Hash
	// AuditStripes are the stripes on which the node's approval rests. There is at least one.
	AuditStripes availability.StripeSet
}

// OpenRound starts the audit of one round.
func (a *Auditor) OpenRound(options RoundOptions) *Round {
	return &Round{
		options: options, auditor: a, layout: availability.GetCodecLayout(options.Config, options.Round), entries: map[certificate.Header]*entry{},
	}
}

// Verdict is a result of auditing one update. A refusal covers the whole update, and may follow other verdicts on it.
type Verdict struct {
	Header certificate.Header
	// Stripes holds the pieces to endorse.
	Stripes availability.StripeSet
	// IsApproved reports that the header and the pieces of all audit stripes have passed.
	IsApproved bool
	// Refusal excludes Stripes and IsApproved.
	Refusal *Refusal
}
