package audit

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/codec"
	"github.com/jinhollow/jinhollow/internal/protocol/availability"
	"github.com/jinhollow/jinhollow/signing"
)

// Round audits the updates of one round. Each method returns the verdicts that the call made final.
//
// AddPiece endorses pieces without waiting for any other update. Flush compares the updates with each
// other, and approves or refuses each of them.
type Round struct {
	auditor     *Auditor
	config      *genesis.Config
	number      uint64
	baseHash    signing.Hash
	layout      codec.Layout
	seed        signing.Hash
	homeStripes availability.StripeSet
	memberCount int
	sampler     *sampler
	view        *historyView
	probes      []probe // By stripe.

	entries      []*entry // In header order.
	entriesByKey map[entryKey]*entry
	// measured holds the entries whose home stripes have all arrived, and waiting those without a verdict.
	measured, waiting []*entry
	population        *population // Cache of getPopulation.
	scratch           vector
	isFlushed         bool
	isClosed          bool
	verdicts          []Verdict
}

type entryKey struct {
	participant           genesis.Participant
	baseHash, payloadHash signing.Hash
}

// entry is the audit state of one header.
type entry struct {
	header certificate.Header
	order  int
	// received holds the stripes that passed the checks of AddPiece, and reported those of them in a Verdict.
	received, reported availability.StripeSet
	norms              []uint64 // By stripe. Kept only while there is no reference norm.
	sample             []codec.Block
	digest             uint64 // Zero if there is none.
	// pieceCosines holds each piece's cosine to the outer momentum, by stripe.
	pieceCosines []float32
	// isSettled is set once the entry is measured, refused or unavailable.
	isSettled, hasPassed, isRefused bool
	reason                          Reason // Of the refusal.
	measurement
}

// AddHeader records a header's position in the DAG order. A repeated header is ignored.
func (r *Round) AddHeader(header certificate.Header) []Verdict {
	return r.runLocked(func() { r.findOrAddEntry(header) })
}

// AddPiece audits one piece, whose Merkle proof the caller has verified. It does not retain piece.
func (r *Round) AddPiece(header certificate.Header, index int, piece []byte) []Verdict {
	// The passes over the whole piece run outside the lock.
	norm, err := r.layout.MeasurePiece(index, piece)
	var digest uint64
	if err == nil && norm > 0 && index == r.view.digestStripe {
		digest = computeDigest(r.auditor.secret, piece)
	}
	var cosine float32
	if err == nil {
		cosine = r.probes[index].computeCosine(piece)
	}
	return r.runLocked(func() {
		e := r.findOrAddEntry(header)
		switch {
		case e.isRefused:
		case err != nil:
			r.refuse(e, Refusal{Reason: ReasonMalformed, Stripe: index})
		case !e.received.Contains(index):
			e.digest |= digest
			e.pieceCosines[index] = cosine
			r.addValidPiece(e, index, piece, norm)
		}
	})
}

// Flush ends all waits, including those of pieces that arrive later.
func (r *Round) Flush() []Verdict { return r.runLocked(func() { r.isFlushed = true }) }

// Close adds the round's updates to the history and persists it. It precedes the next OpenRound.
// Later calls of any method have no effect.
func (r *Round) Close(table certificate.Table) error {
	r.auditor.mutex.Lock()
	defer r.auditor.mutex.Unlock()
	if r.isClosed {
		return nil
	}
	r.isClosed = true
	return r.auditor.history.closeRound(r, table)
}

func (r *Round) runLocked(change func()) []Verdict {
	r.auditor.mutex.Lock()
	defer r.auditor.mutex.Unlock()
	if r.isClosed {
		return nil
	}
	change()
	r.releaseVerdicts()
	verdicts := r.verdicts
	r.verdicts = nil
	return verdicts
}

func (r *Round) findOrAddEntry(header certificate.Header) *entry {
	key := entryKey{header.Participant, header.BaseModelHash, header.PayloadHash}
	if e := r.entriesByKey[key]; e != nil {
		return e
	}
	e := &entry{header: header, order: r.computePriority(header.Participant), pieceCosines: make([]float32, r.layout.StripeCount)}
	r.entries, r.entriesByKey[key] = append(r.entries, e), e
	if header.BaseModelHash != r.baseHash {
		r.refuse(e, Refusal{Reason: ReasonStaleBase})
	} else if r.homeStripes == 0 {
		e.isSettled, e.hasPassed = true, true
	}
	return e
}

func computeDigest(secret [32]byte, piece []byte) uint64 {
	hash := sha256.New()
	hash.Write(secret[:])
	hash.Write(piece)
	return binary.BigEndian.Uint64(hash.Sum(nil))
}

func (r *Round) addValidPiece(e *entry, index int, piece []byte, norm uint64) {
	if e.norms == nil {
		e.norms = make([]uint64, r.layout.StripeCount)
	}
	e.norms[index] = norm
	e.received = e.received.With(index)
	if e.hasPassed {
		r.reportPieces(e)
	}
	if !r.homeStripes.Contains(index) {
		return
	}
	if e.sample == nil {
		e.sample = make([]codec.Block, len(r.sampler.blocks))
	}
	r.sampler.copyBlocks(e.sample, index, piece)
	if e.received&r.homeStripes != r.homeStripes {
		return
	}
	e.isSettled = true
	r.measureEntry(e)
	r.measured = append(r.measured, e)
	if r.view.hasDigest(e.digest) {
		r.refuse(e, Refusal{Reason: ReasonExactReplay, Stripe: r.view.digestStripe})
	} else {
		r.waiting = append(r.waiting, e)
	}
}

func (r *Round) computePriority(participant genesis.Participant) int {
	hash := signing.Sum(signing.Message(nil).Hash(r.seed).Uint64(r.number).Uint32(uint32(participant)))
	return int(binary.BigEndian.Uint32(hash[:]) >> 1)
}

// checkNorm bounds the ratio of a piece's norm to the round's median.
func (r *Round) checkNorm(index int, ratio float64) *Refusal {
	const maxRatio = 8
	if ratio > maxRatio {
		return &Refusal{Reason: ReasonNormTooLarge, Stripe: index, Value: float32(ratio), Limit: maxRatio}
	}
	if ratio == 0 {
		return &Refusal{Reason: ReasonNormTooSmall, Stripe: index}
	}
	return nil
}

func (r *Round) refuse(e *entry, refusal Refusal) {
	e.isRefused, e.isSettled, e.reason = true, true, refusal.Reason
	if reason := refusal.Reason; reason == ReasonCopy || reason == ReasonExactReplay || (reason == ReasonReplay && refusal.Other != e.header.Participant) {
		e.isBorrowed = true
	}
	r.verdicts = append(r.verdicts, Verdict{Header: e.header, Refusal: &refusal})
}

// reportPieces issues the verdict on the unreported pieces of an entry whose home stripes have passed.
func (r *Round) reportPieces(e *entry) {
	unreported := e.received &^ e.reported
	if refusal := cmp.Or(r.checkUnreferencedNorms(e, unreported), r.checkStripeBalance(e, unreported)); refusal != nil {
		r.refuse(e, *refusal)
		return
	}
	e.reported = e.received
	r.verdicts = append(r.verdicts, Verdict{Header: e.header, Stripes: unreported, IsApproved: true})
}

// releaseVerdicts judges the waiting entries once the round is flushed.
func (r *Round) releaseVerdicts() {
	if !r.isFlushed {
		return
	}
	for _, e := range r.waiting {
		if e.isRefused {
			continue
		}
		if refusal, _ := r.judgeEntry(e, true); refusal != nil {
			r.refuse(e, *refusal)
		} else {
			e.hasPassed = true
			r.reportPieces(e)
		}
	}
	r.waiting = nil
}
