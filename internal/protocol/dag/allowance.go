package dag

import (
	"time"

	"github.com/jinhollow/jinhollow/internal/protocol/timing"
)

// A creator's events are admitted one per timing.EventInterval after a burst, unless f+1 creators are as far, or an
// event within its own allowance waits for them. That may delay an event, but never decides its validity.
const (
	eventBurst = 32
	// If more than maxLeadingCreators are a burst ahead of f+1 creators, they share the rate of that many.
	maxLeadingCreators = 8
	// maxCatchUpFactor bounds the multiple of the rate at which a stalled round admits what the sharing has withheld.
	maxCatchUpFactor = 32
)

// allowance holds what decides how many events of a creator are admitted.
type allowance struct {
	// neededHeights is the highest sequence of each creator for which an event has waited.
	neededHeights []uint32
	// commonHeight is the height that more than f creators have reached.
	commonHeight  uint32
	creatorCounts []int // by sequence-1
	// withheldTime is the part of the round in which creators earned no events.
	withheldTime time.Duration
}

func (b *Buffer) isOverAllowance(c *candidate) bool {
	limit := eventBurst + max(b.commonHeight, uint32((b.now-b.startedAt-b.withheldTime)/timing.EventInterval))
	return c.Sequence > max(limit, b.neededHeights[c.Creator]) && !b.graph.IsForker(c.Creator)
}

// shareAllowance accounts for the time since the last scan.
func (b *Buffer) shareAllowance(elapsed, stalledFor time.Duration) {
	leadingCount := 0
	for _, height := range b.graph.heights {
		if height >= eventBurst+b.commonHeight {
			leadingCount++
		}
	}
	share := min(b.getRateFactor(stalledFor)*maxLeadingCreators/float64(max(leadingCount, 1)), maxCatchUpFactor)
	b.withheldTime = max(b.withheldTime+time.Duration((1-share)*float64(elapsed)), 0)
}

// countHeight takes each first-branch event.
func (b *Buffer) countHeight(event *Event) {
	if int(event.Sequence) > len(b.creatorCounts) {
		b.creatorCounts = append(b.creatorCounts, 0)
	}
	if b.creatorCounts[event.Sequence-1]++; b.creatorCounts[event.Sequence-1] == b.graph.Config.FaultBound()+1 {
		b.commonHeight = event.Sequence
		for creator := range b.neededHeights {
			b.releaseDeferred(creator)
		}
	}
	b.releaseDeferred(event.Creator)
}

// findDeferred returns creator's next event if it is pending and was over the allowance, or nil.
func (b *Buffer) findDeferred(creator int) *pendingEvent {
	if b.pendingBytes[creator] == 0 {
		return nil
	}
	if next := b.byPosition[position{int32(creator), b.graph.heights[creator] + 1}]; next != nil && next.isDeferred {
		return next
	}
	return nil
}

func (b *Buffer) releaseDeferred(creator int) {
	if next := b.findDeferred(creator); next != nil {
		b.enqueue(next)
	}
}
