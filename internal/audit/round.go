package audit

import (
	"sync"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/internal/codec"
	"github.com/jinhollow/jinhollow/internal/fingerprint"
	"github.com/jinhollow/jinhollow/internal/protocol/availability"
	"github.com/jinhollow/jinhollow/signing"
)

// Round audits the updates of one round. Each method returns the verdict that the call made final, if there is one.
type Round struct {
	options RoundOptions
	auditor *Auditor
	layout  codec.Layout

	mutex sync.Mutex
	// entries is keyed by the header without its signature.
	entries map[certificate.Header]*entry
}

// entry is the audit state of one header.
type entry struct {
	endorsed  availability.StripeSet
	isRefused bool
}

// AddHeader runs the checks that need no piece. A repeated header is ignored.
func (r *Round) AddHeader(header certificate.Header) []Verdict {
	return r.editEntry(header, func(*entry) []Verdict { return nil })
}

// AddPiece audits the plaintext of one piece, which the caller has verified against the header's fingerprint and value
// digest. It does not retain piece.
func (r *Round) AddPiece(header certificate.Header, stripe int, piece []byte) []Verdict {
	err := r.layout.ValidatePiece(stripe, piece)
	return r.editEntry(header, func(e *entry) []Verdict {
		if err != nil {
			return e.refuse(header, Refusal{Reason: ReasonMalformed, Stripe: stripe})
		}
		if e.endorsed.Contains(stripe) {
			return nil
		}
		e.endorsed = e.endorsed.With(stripe)
		isApproved := r.options.AuditStripes.Contains(stripe) && r.options.AuditStripes&^e.endorsed == 0
		return []Verdict{{Header: header, Stripes: availability.StripeSet(0).With(stripe), IsApproved: isApproved}}
	})
}

// editEntry calls edit under the lock, unless the update is refused.
func (r *Round) editEntry(header certificate.Header, edit func(*entry) []Verdict) []Verdict {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	key := header
	key.Signature = signing.Signature{}
	e := r.entries[key]
	if e == nil {
		e = new(entry)
		r.entries[key] = e
		if reason := r.checkHeader(header); reason != 0 {
			return e.refuse(header, Refusal{Reason: reason})
		}
	}
	if e.isRefused {
		return nil
	}
	return edit(e)
}

// checkHeader returns 0 if header passes.
func (r *Round) checkHeader(header certificate.Header) Reason {
	value, isUnapplied := fingerprint.FromPayloadHash(header.PayloadHash), r.auditor.isUnapplied
	switch {
	case !header.HasBaseModel(r.options.Config, r.options.BaseHash):
		return ReasonStaleBase
	case r.layout.GetTotalBlockCount() == 0:
		return 0 // All tensors of the round are frozen, so every update is zero.
	case r.layout.HasValueProof && header.ValueDigest == certificate.ValueDigest{}:
		return ReasonNormTooSmall
	case header.IsRepeat && isUnapplied != nil && isUnapplied(r.options.Round, header.Participant, value):
		return 0 // It waives its credit, and the base model does not contain it.
	case r.auditor.acceptedFingerprints.contains(r.options.Round, value):
		return ReasonExactReplay
	}
	return 0
}

func (e *entry) refuse(header certificate.Header, refusal Refusal) []Verdict {
	e.isRefused = true
	return []Verdict{{Header: header, Refusal: &refusal}}
}
