package dag

import (
	"maps"
	"slices"

	"github.com/jinhollow/jinhollow/genesis"
)

// postponedChain holds consecutive premature envelopes of one creator, unverified, up to PendingBytes.
type postponedChain struct {
	entries      []queuedEnvelope
	lastSequence uint32
	byteCount    int
}

func (c *postponedChain) getFirstSequence() uint32 {
	return c.lastSequence + 1 - uint32(len(c.entries))
}

// takeFloodTips empties floodTips. Verifying them first makes the rest of their chains premature. It returns none if more than f
// creators would then lead, because this node is behind in that case.
func (b *Backlog) takeFloodTips() (tips []Batch) {
	leadingCount := b.buffer.leadingCount
	for _, creator := range slices.Sorted(maps.Keys(b.floodTips)) {
		if !b.graph.IsLeading(creator) {
			leadingCount++
		}
		tips = append(tips, Batch{b.floodTips[creator].source, [][]byte{b.floodTips[creator].envelope}})
	}
	if clear(b.floodTips); leadingCount > b.graph.Config.FaultBound() {
		return nil
	}
	return tips
}

// postponeEnvelope reports whether entry is premature. It keeps such an entry if that extends its postponedChain, and otherwise
// leaves it to a repair.
func (b *Backlog) postponeEnvelope(entry queuedEnvelope) bool {
	creator, sequence, _ := PeekPosition(entry.envelope)
	if !b.buffer.isPremature(creator, sequence) {
		return false
	}
	if !entry.continuesChain {
		return true
	}
	chain := &b.postponed[creator]
	if len(chain.entries) > 0 && (sequence != chain.lastSequence+1 || chain.byteCount >= b.buffer.timing.PendingBytes) {
		b.continuingBytes -= len(entry.envelope)
		if b.heights[creator] = min(b.heights[creator], chain.lastSequence); sequence <= chain.lastSequence {
			b.heights[creator] = 0
		}
		return true
	}
	chain.entries, chain.lastSequence = append(chain.entries, entry), sequence
	chain.byteCount += max(len(entry.envelope), contentOffset)
	return true
}

// takePostponed removes up to maxCount postponed entries that are no longer premature.
func (b *Backlog) takePostponed(maxCount int) (taken []queuedEnvelope) {
	for creator := range genesis.Creator(len(b.postponed)) {
		chain := &b.postponed[creator]
		// The pending events below the chain have expired. It must not count as received, or no repair would request them.
		if len(chain.entries) > 0 && b.buffer.GetHeldHeight(creator)+1 < chain.getFirstSequence() {
			b.heights[creator] = 0
		}
		for len(chain.entries) > 0 && len(taken) < maxCount && !b.buffer.isPremature(creator, chain.getFirstSequence()) {
			taken = append(taken, chain.entries[0])
			chain.byteCount -= max(len(chain.entries[0].envelope), contentOffset)
			chain.entries[0], chain.entries = queuedEnvelope{}, chain.entries[1:]
		}
	}
	return taken
}
