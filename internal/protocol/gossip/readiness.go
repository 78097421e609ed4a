package gossip

import "github.com/jinhollow/jinhollow/internal/protocol/machine"

// HasReady reports whether Ready has work or output without a Tick.
func (r *Round) HasReady() bool {
	maySignNotes := len(r.unsignedNotes) > 0 && r.core.GetAuthor().MaySign()
	return r.core.HasReady() || maySignNotes || r.flushDue || len(r.records) > 0 || r.mustSync || machine.IsPending(&r.output)
}
