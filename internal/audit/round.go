package audit

import (
	"bytes"
	"cmp"
	"math"
	"slices"
	"sync"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/codec"
	"github.com/jinhollow/jinhollow/internal/fingerprint"
	"github.com/jinhollow/jinhollow/internal/model"
	"github.com/jinhollow/jinhollow/internal/protocol/availability"
	"github.com/jinhollow/jinhollow/internal/protocol/machine"
	"github.com/jinhollow/jinhollow/internal/weighted"
	"github.com/jinhollow/jinhollow/signing"
)

// Round audits the updates of one round. Each method returns the verdicts that the call made final.
//
// AddPiece endorses a valid piece at once. Flush approves or refuses the updates together, so that its verdicts do not
// depend on the order of arrival.
type Round struct {
	RoundOptions
	auditor       *Auditor
	layout        codec.Layout
	sample        sample
	earlierRounds []*roundSigns

	mutex sync.Mutex // Guards the fields below and the entries.
	state roundState
	// entries is keyed by the header without its signature.
	entries map[certificate.Header]*entry
	// unjudged holds the entries whose audit pieces have arrived, until Flush.
	unjudged []*entry
	// compared holds the signs of the judged entries.
	compared roundSigns
	// distances holds the distance of each judged lab's update to its nearest one.
	distances map[genesis.Participant]float32
}

type roundState uint8

const (
	stateCollecting roundState = iota
	stateFlushed
	stateClosed
)

// entry is the audit state of one header.
type entry struct {
	header certificate.Header
	// priority orders near-identical updates: the lowest is paid.
	priority  signing.Hash
	received  availability.StripeSet
	signs     signs
	nearest   match
	isRefused bool
}

// AddHeader runs the checks that need no piece. A repeated header is ignored.
func (r *Round) AddHeader(header certificate.Header) []Verdict {
	return r.editEntry(header, func(*entry) []Verdict { return nil })
}

// AddPiece audits the plaintext of one piece, which the caller has verified against the header. It does not retain piece.
func (r *Round) AddPiece(header certificate.Header, stripe int, piece []byte) []Verdict {
	err := r.layout.ValidatePiece(stripe, piece)
	var completed *entry
	verdicts := r.editEntry(header, func(e *entry) []Verdict {
		if err != nil {
			return e.refuse(Refusal{Reason: ReasonMalformed, Stripe: stripe})
		}
		if e.received.Contains(stripe) {
			return nil
		}
		e.received = e.received.With(stripe)
		r.sample.readPiece(r.layout, stripe, piece, &e.signs)
		if r.AuditStripes.Contains(stripe) && r.AuditStripes&^e.received == 0 {
			completed = &entry{header: header, signs: e.signs}
		}
		return []Verdict{{Header: header, Stripes: availability.StripeSet(0).With(stripe)}}
	})
	if completed == nil {
		return verdicts
	}
	// The search takes no lock, so that it runs on all cores.
	nearest := match{distance: farDistance}
	for _, earlier := range r.earlierRounds {
		nearest = earlier.findNearer(nearest, completed)
	}
	return append(verdicts, r.editEntry(header, func(e *entry) []Verdict {
		if e.nearest, r.unjudged = nearest, append(r.unjudged, e); r.state == stateFlushed {
			return r.judgeEntries()
		}
		return nil
	})...)
}

// Flush approves or refuses every update whose audit pieces have arrived. A later update is judged at once, against those before it.
func (r *Round) Flush() []Verdict {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.state == stateClosed {
		return nil
	}
	r.state = stateFlushed
	return r.judgeEntries()
}

// Close adds the accepted updates to the history and persists it. It precedes the next OpenRound.
// Later calls of any method have no effect.
func (r *Round) Close(table certificate.Table) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.state == stateClosed {
		return nil
	}
	r.state = stateClosed
	accepted := &roundSigns{round: r.Round, sampleID: r.sample.id, baseHash: r.BaseHash}
	for header, e := range r.entries {
		if value := table[header.Participant]; value.Kind == certificate.Accept && value.PayloadHash == header.PayloadHash && r.AuditStripes&^e.received == 0 {
			accepted.addUpdate(header.Participant, e.signs)
		}
	}
	r.auditor.mutex.Lock()
	defer r.auditor.mutex.Unlock()
	return r.auditor.history.addRound(accepted, uint64(r.Config.Settings.Audit.SketchRounds))
}

// editEntry calls edit under the lock, unless the update is refused.
func (r *Round) editEntry(header certificate.Header, edit func(*entry) []Verdict) []Verdict {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	key := header
	key.Signature = signing.Signature{}
	e := r.entries[key]
	if r.state == stateClosed || (e != nil && e.isRefused) {
		return nil
	}
	if e == nil {
		e = &entry{header: header, priority: certificate.RoundContext{Config: r.Config, Round: r.Round, Seed: r.Seed}.ComputePriority(header.Participant)}
		r.entries[key] = e
		if reason := r.checkHeader(header); reason != 0 {
			return e.refuse(Refusal{Reason: reason})
		}
	}
	return edit(e)
}

// checkHeader returns 0 if header passes. Each holder verifies its value digest and its fingerprint with a piece.
func (r *Round) checkHeader(header certificate.Header) Reason {
	value, isUnapplied := fingerprint.FromPayloadHash(header.PayloadHash), r.auditor.options.IsUnapplied
	switch {
	case header.BaseModelHash != r.BaseHash:
		return ReasonStaleBase
	case header.ValueDigest == certificate.ValueDigest{}:
		return ReasonNormTooSmall
	case header.IsRepeat && isUnapplied != nil && isUnapplied(r.Round, header.Participant, value):
		return 0 // It waives its credit, and the base model does not contain it.
	case r.auditor.acceptedFingerprints.contains(r.Round, value):
		return ReasonExactReplay
	}
	return 0
}

func (e *entry) refuse(refusal Refusal) []Verdict {
	e.isRefused = true
	return []Verdict{{Header: e.header, Refusal: &refusal}}
}

// judgeEntries compares each unjudged entry with those that precede it in priority, or that were judged before.
func (r *Round) judgeEntries() (verdicts []Verdict) {
	entries := slices.DeleteFunc(machine.Take(&r.unjudged), func(e *entry) bool { return e.isRefused })
	slices.SortFunc(entries, func(first, second *entry) int {
		return cmp.Or(bytes.Compare(first.priority[:], second.priority[:]), bytes.Compare(first.header.PayloadHash[:], second.header.PayloadHash[:]))
	})
	for _, e := range entries {
		e.nearest = r.compared.findNearer(e.nearest, e)
		r.compared.addUpdate(e.header.Participant, e.signs)
		r.distances[e.header.Participant] = e.nearest.distance
	}
	limit := r.computeLimit()
	for _, e := range entries {
		refusal := Refusal{Reason: ReasonReplay, Value: toCosine(e.nearest.distance), Limit: toCosine(limit), Other: e.nearest.participant, OtherRound: e.nearest.round}
		if e.nearest.round == r.Round {
			refusal.Reason = ReasonCopy
		}
		if e.nearest.distance < limit {
			verdicts = append(verdicts, e.refuse(refusal)...)
		} else {
			verdicts = append(verdicts, Verdict{Header: e.header, IsApproved: true})
		}
	}
	return verdicts
}

// computeLimit returns the distance below which an update is refused. Where honest updates nearly repeat too, as under a
// dominant penalty, it is half of a distance that over a third of the weight does not exceed. So it never refuses that much.
func (r *Round) computeLimit() float32 {
	var distances []float32
	var weights []int
	for participant, distance := range r.distances {
		distances, weights = append(distances, distance), append(weights, r.Config.Weight(participant))
	}
	faultyWeight := model.GetMaxFaultyWeight(r.Config.TotalWeight())
	if weighted.Sum(weights) <= faultyWeight {
		return maxNearDistance
	}
	return weighted.Sort(distances, weights).Select(faultyWeight) / 2
}

// toCosine returns the cosine of two Gaussian vectors whose signs are at distance.
func toCosine(distance float32) float32 { return float32(math.Cos(math.Pi * float64(distance))) }
