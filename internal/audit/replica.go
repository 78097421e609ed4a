package audit

import (
	"github.com/jinhollow/jinhollow/internal/protocol/replica"
)

// Encode returns the verdict as a replica takes it.
func (v Verdict) Encode() replica.Verdict {
	encoded := replica.Verdict{Header: v.Header, Stripes: v.Stripes, IsApproved: v.IsApproved}
	if v.Refusal != nil {
		encoded.Refusal = v.Refusal.Encode()
	}
	return encoded
}
