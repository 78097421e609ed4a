// Package audit decides whether a full node endorses the pieces of an update, and whether it approves the update.
//
// The checks on a piece compare it with the same update's other pieces. The checks for an approval read a
// private sample of the node's audit stripes, so their cost does not grow with the model. They compare an
// update with earlier updates, and take every bound from the other updates of the same round. No statistical
// check refuses what labs with over a third of the weight show. docs/protocol.md defines the checks, and journal/audit-sealed.md
// has the measurements behind each constant.
package audit

import (
	"cmp"
	"errors"
	"log/slog"
	"path"
	"slices"
	"strings"
	"sync"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/fingerprint"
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
	// GetTable returns the certified table of an earlier round. It is called from any goroutine.
	GetTable func(round uint64) (certificate.Table, error)
	// IsUnapplied reports whether an update of participant with the given fingerprint was accepted on the base model of
	// round before. It is called from any goroutine. If it is nil, every repeat is an exact replay.
	IsUnapplied func(round uint64, participant genesis.Participant, value fingerprint.Fingerprint) bool
	// MaxHistorySamples bounds the samples of earlier updates in memory, but the two newest rounds always keep
	// theirs. 0 selects DefaultMaxHistorySamples.
	MaxHistorySamples int
	// Logger may be nil.
	Logger *slog.Logger
}

// Auditor holds one node's history of updates. It and its rounds are safe for concurrent use.
type Auditor struct {
	secret               [32]byte
	maxHistorySamples    int
	acceptedFingerprints acceptedFingerprints
	isUnapplied          func(uint64, genesis.Participant, fingerprint.Fingerprint) bool
	pendingLog           pendingLog
	sampleFiles          sampleFiles

	mutex     sync.Mutex
	history   history
	sketchLog *sketchLog
	// isIncomplete reports that a read error may have hidden stored records.
	isIncomplete bool
}

// Open loads the history. A corrupt file is discarded with a warning: without it the node refuses less.
func Open(options Options) (*Auditor, error) {
	if options.Logger == nil {
		options.Logger = slog.New(slog.DiscardHandler)
	}
	a := &Auditor{
		secret: options.Secret, maxHistorySamples: cmp.Or(options.MaxHistorySamples, DefaultMaxHistorySamples), isUnapplied: options.IsUnapplied,
		acceptedFingerprints: acceptedFingerprints{getTable: options.GetTable, logger: options.Logger}, sampleFiles: sampleFiles{options},
		pendingLog: pendingLog{options: options},
	}
	if err := options.FS.MkdirAll(options.Directory); err != nil {
		return nil, err
	}
	if err := a.loadHistory(); err != nil {
		return nil, err
	}
	return a, nil
}

// loadHistory replaces the history in memory with that of the files, which must be closed. After an error it is unchanged.
func (a *Auditor) loadHistory() error {
	options := a.sampleFiles.options
	if err := a.pendingLog.loadLastRound(); err != nil {
		return err
	}
	log, rounds, err := openSketchLog(options)
	if err != nil {
		return err
	}
	a.sketchLog, a.history = log, history{rounds: rounds}
	a.sampleFiles.restoreHistory(&a.history, a.maxHistorySamples)
	lacksSketches := slices.ContainsFunc(a.listRetainedFiles(), func(name string) bool { return strings.HasPrefix(name, segmentPrefix) })
	if err := a.sampleFiles.restoreState(&a.history, lacksSketches); err != nil {
		options.Logger.Warn("ignoring an audit history file", "name", stateFileName, "error", err)
	}
	a.isIncomplete = len(a.listRetainedFiles()) > 0
	return nil
}

// listRetainedFiles returns the base names of the history files that had a read error.
func (a *Auditor) listRetainedFiles() []string {
	names, _ := a.sampleFiles.options.FS.ReadDir(a.sampleFiles.options.Directory)
	return slices.DeleteFunc(names, func(name string) bool { return !store.IsRetainedFile(name) })
}

// reloadIncompleteHistory loads the history again once the retained files are readable, and the files have all that is in memory.
func (a *Auditor) reloadIncompleteHistory() {
	options := a.sampleFiles.options
	isUnreadable := func(name string) bool {
		_, err := store.ReadWholeFile(options.FS, path.Join(options.Directory, name))
		return err != nil
	}
	if !a.isIncomplete || len(a.sketchLog.unsaved) > 0 || slices.ContainsFunc(a.listRetainedFiles(), isUnreadable) {
		return
	}
	if err := errors.Join(a.Close(), a.loadHistory()); err != nil {
		options.Logger.Warn("load the audit history again after a read error", "error", err)
	}
}

// Close closes the history files. The next Round.Close opens them again, and first writes what has failed before.
func (a *Auditor) Close() error {
	return errors.Join(a.sketchLog.closeSegment(), closeLog(&a.pendingLog.log))
}

// RoundOptions configures OpenRound.
type RoundOptions struct {
	Config *genesis.Config
	Round  uint64
	// Base is the state after round Round-1. It is read only during OpenRound.
	Base     *model.State
	BaseHash signing.Hash
	// Seed orders near-identical updates. It is the same at every node.
	Seed signing.Hash
	// AuditStripes are the stripes on which the node's approval rests. There is at least one.
	AuditStripes availability.StripeSet
	// RollbackRound is the last round that ended with a rollback, or 0.
	RollbackRound uint64
}

// OpenRound starts the audit of one round.
func (a *Auditor) OpenRound(options RoundOptions) *Round {
	layout := availability.GetCodecLayout(options.Config, options.Round)
	r := &Round{
		auditor: a, config: options.Config, number: options.Round, baseHash: options.BaseHash, seed: options.Seed, layout: layout,
		sampler: newSampler(a.secret, layout, options.AuditStripes), entries: map[entryKey]*entry{}, waivedChecks: map[Reason]bool{},
	}
	r.weights, _ = r.sampler.readAuditStripeState(options.Base.DecodeWeights)
	r.momentum, r.momentumError = r.sampler.readAuditStripeState(options.Base.DecodeMomentum)
	r.sampler.projectSigns(r.momentum, r.momentumSketch[:])
	for stripe := range layout.StripeCount {
		r.weightSamples = append(r.weightSamples, r.sampler.readPieceState(stripe, options.Base.DecodeWeights))
		r.momentumSamples = append(r.momentumSamples, r.sampler.readPieceState(stripe, options.Base.DecodeMomentum))
	}
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.reloadIncompleteHistory()
	a.restorePendingRound(r, options.RollbackRound)
	r.history = a.history.selectFor(r, options.RollbackRound)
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
	// IsProvisional reports that another lab's pending piece could explain Refusal. A later endorsement withdraws it.
	IsProvisional bool
}
