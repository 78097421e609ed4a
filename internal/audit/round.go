package audit

import (
	"bytes"
	"slices"
	"sync"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/codec"
	"github.com/jinhollow/jinhollow/internal/fingerprint"
	"github.com/jinhollow/jinhollow/internal/protocol/availability"
	"github.com/jinhollow/jinhollow/internal/protocol/machine"
	"github.com/jinhollow/jinhollow/signing"
)

// Round audits the updates of one round. Each method returns the verdicts that the call made final.
//
// AddPiece does most of the work, and endorses the pieces of an even update without waiting for any other. Flush compares
// the updates with each other, and approves or refuses each. Its verdicts do not depend on the order of arrival.
type Round struct {
	auditor        *Auditor
	config         *genesis.Config
	number         uint64
	baseHash, seed signing.Hash
	layout         codec.Layout
	sampler        *sampler
	history        history
	// weights and momentum are the audit-stripe samples of the base model.
	weights, momentum sample
	// weightSamples and momentumSamples are indexed by stripe, and lazy because a drawn holder audits few stripes.
	weightSamples, momentumSamples []func() sample
	// momentumError is what rounding took from momentum. It has enough signal to pass a replayed aggregate.
	momentumError  sample
	momentumSketch sketch

	mutex   sync.Mutex // Guards the fields below and the entries.
	entries map[entryKey]*entry
	// measured holds the entries that have a measurement, and unjudged those of them that wait for Flush.
	measured, unjudged []*entry
	approved           []*entry
	population         *population // Nil before the first approvals.
	// defersRefusals is true from FlushApprovals until Flush, which judges the entries in deferred again.
	defersRefusals bool
	deferred       []*entry
	// uneven holds the entries whose endorsements wait for a comparison with the other labs' pieces.
	uneven []*entry
	// waivedChecks holds the checks that would refuse an honest lab in this round.
	waivedChecks map[Reason]bool
	isClosed     bool
	// pendingCount is the number of entries of measured that addPendingSamples has taken.
	pendingCount int
}

type entryKey struct {
	participant           genesis.Participant
	baseHash, payloadHash signing.Hash
	claims                certificate.Claims
}

// entry is the audit state of one header.
type entry struct {
	header certificate.Header
	weight int
	// priority orders near-identical updates: the lowest is paid.
	priority           signing.Hash
	received, endorsed availability.StripeSet
	pieces             []pieceStatistics
	// sample and auditStripeSquareSum cover the audit pieces that have arrived.
	sample               sample
	auditStripeSquareSum float64
	// digest is the sum of their norms.
	digest uint64
	// isUneven reports that the entry is in Round.uneven.
	isUneven bool
	// sparsePieces holds the nonzero pieces with too few nonzero blocks to judge. Only the norm of the audit pieces bounds them.
	sparsePieces []pieceStatistics
	// medianBlockNorm is the median over pieces and sparsePieces.
	medianBlockNorm float32
	isApproved      bool
	refusal         *Refusal
	// isRefusalWaivable reports that refusal is that of a statistical check.
	isRefusalWaivable bool
	*measurement
}

func (e *entry) getFingerprint() fingerprint.Fingerprint {
	return fingerprint.FromPayloadHash(e.header.PayloadHash)
}

// AddHeader runs the checks that need no piece. A repeated header is ignored.
func (r *Round) AddHeader(header certificate.Header) []Verdict {
	return r.editEntry(header, func(*entry) []Verdict { return nil })
}

// AddPiece audits the plaintext of one piece, which the caller has verified against the header. It does not retain piece.
func (r *Round) AddPiece(header certificate.Header, stripe int, piece []byte) []Verdict {
	norm, err := r.layout.MeasurePiece(stripe, piece)
	if err != nil {
		return r.editEntry(header, func(e *entry) []Verdict { return e.refuse(&Refusal{Reason: ReasonMalformed, Stripe: stripe}) })
	}
	// The fingerprint 0 is that of a zero update, but a lab can also choose it.
	hasZeroFingerprint := fingerprint.FromPayloadHash(header.PayloadHash) == fingerprint.Fingerprint{}
	if norm > 0 && hasZeroFingerprint && !r.isValidRepeat(header) && r.auditor.acceptedFingerprints.contains(r.number, fingerprint.Fingerprint{}) {
		return r.editEntry(header, func(e *entry) []Verdict { return e.refuse(&Refusal{Reason: ReasonExactReplay, Stripe: stripe}) })
	}
	values := r.sampler.readPiece(stripe, piece)
	statistics, canJudge := r.measurePiece(header.Participant, stripe, values, norm)

	var completed *entry
	verdicts := r.editEntry(header, func(e *entry) []Verdict {
		if e.received.Contains(stripe) {
			return nil
		}
		e.received = e.received.With(stripe)
		if r.sampler.auditStripes.Contains(stripe) {
			r.sampler.copyToAuditStripeSample(e.sample, stripe, values)
			e.auditStripeSquareSum += float64(norm) * float64(norm)
			e.digest += norm
			if r.sampler.auditStripes&^e.received == 0 {
				completed = e
			}
		}
		if canJudge {
			e.pieces = append(e.pieces, statistics)
		} else if norm > 0 && r.layout.StripeCount > 1 {
			e.sparsePieces = append(e.sparsePieces, statistics)
		}
		r.measureEvenness(e)
		return e.endorsePieces()
	})
	if completed == nil {
		return verdicts
	}
	return append(verdicts, r.addMeasurement(completed, r.measureUpdate(header.Participant, completed.sample))...)
}

// FlushPieces judges the uneven updates by the pieces that have arrived. From Flush on, it refuses those that no further
// piece of another lab could explain. With isFinal it gives the remaining ones a provisional refusal.
func (r *Round) FlushPieces(isFinal bool) []Verdict {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.isClosed {
		return nil
	}
	return r.judgeUnevenEntries(isFinal)
}

// FlushApprovals starts the approvals while further updates may arrive. It precedes Flush, which gives all refusals, because
// a further update can waive a check. The approvals wait until attackers cannot have half of the measured weight.
func (r *Round) FlushApprovals() []Verdict {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.isClosed {
		return nil
	}
	r.defersRefusals = true
	return r.judgeEntries()
}

// Flush approves or refuses every update whose audit pieces have arrived. A later update is judged at once,
// against those before it.
func (r *Round) Flush() []Verdict {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.isClosed {
		return nil
	}
	if machine.Take(&r.defersRefusals) && len(r.deferred) > 0 {
		r.population, r.unjudged = nil, append(r.unjudged, machine.Take(&r.deferred)...)
	}
	return r.judgeEntries()
}

// Close adds the round's updates to the history and persists it. It precedes the next OpenRound.
// Later calls of any method have no effect.
func (r *Round) Close(table certificate.Table) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.isClosed {
		return nil
	}
	r.isClosed = true
	r.auditor.mutex.Lock()
	defer r.auditor.mutex.Unlock()
	if err := r.addToHistory(table); err != nil {
		return err
	}
	return r.auditor.pendingLog.removeLargeLog()
}

// addToHistory adds the measured and the pending updates to the history, and stores it. It requires r.mutex and Auditor.mutex.
func (r *Round) addToHistory(table certificate.Table) error {
	r.restoreEntries()
	next := r.history.addRound(r, table)
	r.auditor.history, r.auditor.pendingLog.samples = next, nil
	firstUnknownRound := r.number
	if r.auditor.isIncomplete {
		firstUnknownRound -= min(r.number, uint64(r.config.Settings.Audit.SketchRounds))
	}
	r.auditor.sampleFiles.saveHistory(next, firstUnknownRound)
	return r.auditor.sketchLog.appendRound(next.rounds[len(next.rounds)-1], uint64(r.config.Settings.Audit.SketchRounds))
}

// editEntry calls edit under the lock, unless the update is refused.
func (r *Round) editEntry(header certificate.Header, edit func(*entry) []Verdict) []Verdict {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	key := entryKey{header.Participant, header.BaseModelHash, header.PayloadHash, header.Claims}
	e := r.entries[key]
	if r.isClosed || (e != nil && e.refusal != nil) {
		return nil
	}
	if e == nil {
		priority := certificate.RoundContext{Config: r.config, Round: r.number, Seed: r.seed}.ComputePriority(header.Participant)
		e = &entry{header: header, priority: priority, sample: r.sampler.newAuditStripeSample()}
		r.entries[key], e.weight = e, r.config.Weight(header.Participant)
		if !header.HasBaseModel(r.config, r.baseHash) {
			return e.refuse(&Refusal{Reason: ReasonStaleBase})
		}
		if value := e.getFingerprint(); value != (fingerprint.Fingerprint{}) && r.auditor.acceptedFingerprints.contains(r.number, value) && !r.isValidRepeat(header) {
			return e.refuse(&Refusal{Reason: ReasonExactReplay})
		}
	}
	return edit(e)
}

// isValidRepeat reports whether header waives its credit, and repeats an update of its lab that the base model does not contain.
func (r *Round) isValidRepeat(header certificate.Header) bool {
	return header.IsRepeat && r.auditor.isUnapplied != nil &&
		r.auditor.isUnapplied(r.number, header.Participant, fingerprint.FromPayloadHash(header.PayloadHash))
}

func (e *entry) refuse(refusal *Refusal) []Verdict {
	e.refusal = refusal
	return []Verdict{{Header: e.header, Refusal: refusal}}
}

// endorsePieces endorses the received pieces, unless they are uneven. Until the approval it
// also waits if there is only one to compare, or one is sparse or suspicious.
func (e *entry) endorsePieces() []Verdict {
	mustWait := e.received.Count() < 2 || slices.ContainsFunc(e.pieces, pieceStatistics.isSuspicious)
	if e.isUneven || (!e.isApproved && (len(e.sparsePieces) > 0 || mustWait && len(e.pieces) > 0)) {
		return nil
	}
	stripes := e.received &^ e.endorsed
	e.endorsed = e.received
	return []Verdict{{Header: e.header, Stripes: stripes}}
}

func (r *Round) addMeasurement(e *entry, result *measurement) []Verdict {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	e.measurement = result
	r.measured, r.unjudged = append(r.measured, e), append(r.unjudged, e)
	if r.population == nil && !r.defersRefusals || r.isClosed {
		return nil
	}
	return r.judgeEntries()
}

func (r *Round) judgeEntries() (verdicts []Verdict) {
	if r.defersRefusals && r.population == nil && sumWeights(r.listLabs()) <= 2*r.getAttackerBound() {
		return nil
	}
	// Updates that arrive after Flush renew the population when they have doubled it, which keeps the cost linear.
	if r.population == nil || len(r.measured) > 2*r.population.entryCount {
		r.population = r.measurePopulation()
	}
	verdicts = r.judgeUnevenEntries(false)
	entries := slices.DeleteFunc(machine.Take(&r.unjudged), func(e *entry) bool { return e.refusal != nil })
	if r.defersRefusals {
		entries = r.deferUnevenEntries(entries)
	}
	slices.SortFunc(entries, comparePriorities)
	approvedCount := len(r.approved)
	for isFinal := false; !isFinal; isFinal = !r.waiveSharedChecks() {
		r.approved = r.approved[:approvedCount]
		for _, e := range entries {
			r.judgeEntry(e)
		}
	}
	for _, e := range entries {
		if e.refusal != nil && r.defersRefusals {
			e.refusal, e.isRefusalWaivable, r.deferred = nil, false, append(r.deferred, e)
			continue
		}
		verdict := Verdict{Header: e.header, Refusal: e.refusal}
		if e.isApproved = e.refusal == nil; e.isApproved {
			for _, endorsement := range e.endorsePieces() {
				verdict = endorsement
			}
			verdict.IsApproved = true
		}
		verdicts = append(verdicts, verdict)
	}
	return verdicts
}

// deferUnevenEntries adds the uneven entries, which Flush may refuse, to r.deferred. It returns the other ones.
func (r *Round) deferUnevenEntries(entries []*entry) (even []*entry) {
	for _, e := range entries {
		if e.isUneven {
			r.deferred = append(r.deferred, e)
		} else {
			even = append(even, e)
		}
	}
	return even
}

// judgeEntry sets the entry's refusal, or adds it to r.approved. It is called in order of priority, and again after each waiver.
func (r *Round) judgeEntry(e *entry) {
	if e.refusal, e.isRefusalWaivable = r.checkValues(e), false; e.refusal == nil {
		e.refusal = r.checkStatistics(e)
		e.isRefusalWaivable = e.refusal != nil
	}
	if e.refusal == nil {
		r.approved = append(r.approved, e)
	}
}

func comparePriorities(first, second *entry) int {
	if order := bytes.Compare(first.priority[:], second.priority[:]); order != 0 {
		return order
	}
	return bytes.Compare(first.header.PayloadHash[:], second.header.PayloadHash[:])
}

// listLabs returns one measured entry per participant, by priority.
func (r *Round) listLabs() []*entry { return listDistinctLabs(r.measured) }

func listDistinctLabs(entries []*entry) []*entry {
	return slices.CompactFunc(slices.SortedFunc(slices.Values(entries), comparePriorities), func(first, second *entry) bool {
		return first.header.Participant == second.header.Participant
	})
}
