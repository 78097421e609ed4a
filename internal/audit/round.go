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
	"github.com/jinhollow/jinhollow/signing"
)

// Round audits the updates of one round. Each method returns the verdicts that the call made final.
//
// AddPiece endorses pieces without waiting for any other update, and does most of the work. Flush compares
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
	// momentumSamples is indexed by stripe, and lazy because a drawn holder audits few stripes.
	momentumSamples []func() sample
	// momentumError is what rounding took from momentum. It has enough signal to pass a replayed aggregate.
	momentumError sample

	mutex   sync.Mutex // Guards the fields below and the entries.
	entries map[entryKey]*entry
	// measured holds the entries that have a measurement, and unjudged those of them that wait for Flush.
	measured, unjudged []*entry
	approved           []*entry
	population         *population // Nil before Flush.
	isClosed           bool
}

type entryKey struct {
	participant           genesis.Participant
	baseHash, payloadHash signing.Hash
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
	isApproved           bool
	refusal              *Refusal
	*measurement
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
	if norm > 0 && r.auditor.version1Digests.containsPiece(r.auditor.secret, stripe, piece[:len(piece)-r.layout.GetTrailerBytes()]) {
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
			if r.sampler.auditStripes&^e.received == 0 {
				completed = e
			}
		}
		if canJudge {
			e.pieces = append(e.pieces, statistics)
		}
		if refusal := checkEvenness(e.pieces, r.config.Settings.Audit.BehaviorChecks); refusal != nil {
			return e.refuse(refusal)
		}
		return e.endorsePieces()
	})
	if completed == nil {
		return verdicts
	}
	return append(verdicts, r.addMeasurement(completed, r.measureUpdate(header.Participant, completed.sample))...)
}

// Flush approves or refuses every update whose audit pieces have arrived. A later update is judged at once,
// against those before it.
func (r *Round) Flush() []Verdict {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.isClosed {
		return nil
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
	next := r.history.addRound(r, table)
	r.auditor.mutex.Lock()
	defer r.auditor.mutex.Unlock()
	r.auditor.history = next
	return r.auditor.sketchLog.appendRound(next.rounds[len(next.rounds)-1], uint64(r.config.Settings.Audit.SketchRounds))
}

// editEntry calls edit under the lock, unless the update is refused.
func (r *Round) editEntry(header certificate.Header, edit func(*entry) []Verdict) []Verdict {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	key := entryKey{header.Participant, header.BaseModelHash, header.PayloadHash}
	e := r.entries[key]
	if r.isClosed || (e != nil && e.refusal != nil) {
		return nil
	}
	if e == nil {
		priority := signing.NewMessage("audit-priority", r.config.NetworkID).Hash(r.seed).Uint64(r.number)
		e = &entry{header: header, priority: priority.Uint32(uint32(header.Participant)).Digest(), sample: r.sampler.newAuditStripeSample()}
		r.entries[key], e.weight = e, r.config.Weight(header.Participant)
		if header.BaseModelHash != r.baseHash {
			return e.refuse(&Refusal{Reason: ReasonStaleBase})
		}
		if r.auditor.acceptedFingerprints.contains(r.number, fingerprint.FromPayloadHash(header.PayloadHash)) {
			return e.refuse(&Refusal{Reason: ReasonExactReplay})
		}
	}
	return edit(e)
}

func (e *entry) refuse(refusal *Refusal) []Verdict {
	e.refusal = refusal
	return []Verdict{{Header: e.header, Refusal: refusal}}
}

// endorsePieces endorses the received pieces, unless there is only one to compare or one is suspicious.
func (e *entry) endorsePieces() []Verdict {
	mustWait := e.received.Count() < 2 || slices.ContainsFunc(e.pieces, pieceStatistics.isSuspicious)
	if mustWait && !e.isApproved && len(e.pieces) > 0 {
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
	if r.population == nil || r.isClosed {
		return nil
	}
	return r.judgeEntries()
}

func (r *Round) judgeEntries() (verdicts []Verdict) {
	// Updates that arrive after Flush renew the population when they have doubled it, which keeps the cost linear.
	if r.population == nil || len(r.measured) > 2*r.population.entryCount {
		r.population = r.measurePopulation()
	}
	slices.SortFunc(r.unjudged, comparePriorities)
	for _, e := range r.unjudged {
		if e.refusal != nil {
			continue
		}
		if refusal := r.judgeEntry(e); refusal != nil {
			verdicts = append(verdicts, e.refuse(refusal)...)
			continue
		}
		e.isApproved = true
		r.approved = append(r.approved, e)
		approval := e.endorsePieces()[0]
		approval.IsApproved = true
		verdicts = append(verdicts, approval)
	}
	r.unjudged = nil
	return verdicts
}

func comparePriorities(first, second *entry) int {
	if order := bytes.Compare(first.priority[:], second.priority[:]); order != 0 {
		return order
	}
	return bytes.Compare(first.header.PayloadHash[:], second.header.PayloadHash[:])
}

// listLabs returns one measured entry per participant, by priority.
func (r *Round) listLabs() []*entry {
	return slices.CompactFunc(slices.SortedFunc(slices.Values(r.measured), comparePriorities), func(first, second *entry) bool {
		return first.header.Participant == second.header.Participant
	})
}
