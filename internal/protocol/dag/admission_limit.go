package dag

import (
	"slices"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/resource"
)

// A creator's events cost no token up to unchargedEventCount beyond the height that f+1 creators have reached. Each further
// event costs a token of its creator, or of a creator whose event cites it. A lack of tokens delays an event's admission, but
// never makes the event invalid (journal/resource-layer.md).
const (
	unchargedEventCount = 16
	eventBurst          = 16
	// sharedRateCount is the number of honest creators whose highest rate the leading creators share. The others share as much.
	sharedRateCount = 8
	// A creator is flooding while it has signed an event more than floodEventCount beyond that height. Verdicts alone cannot
	// cause that. The flooding creators share the rate of one honest creator (journal/bugs/bug-floods-on-saturated-cores.md).
	floodEventCount = unchargedEventCount + eventBurst + MaxEndorsingEvents
	// floodStallDivisor divides the stall duration that raises their rate. Every round that replaces a holder stalls for seconds.
	floodStallDivisor = 8
)

// admissionLimit holds each creator's tokens, and the height up to which its events are charged.
type admissionLimit struct {
	accounts []eventAccount // by creator
	// leadingCount is the number of accounts with isLeading.
	leadingCount int
	// commonHeight is the height that more than f creators have reached.
	commonHeight  uint32
	creatorCounts []int // by sequence-1
}

type eventAccount struct {
	tokens resource.Bucket
	// chargedHeight is the highest sequence for which a token of any creator was taken.
	chargedHeight uint32
	// isLeading says that the creator has exceeded unchargedEventCount in this round.
	isLeading bool
	// signedHeight is the highest sequence that a leading creator is known to have signed.
	signedHeight uint32
	// emptySequences holds those of the first MaxEmptyEvents+1 verified events without an item or a flag.
	emptySequences []uint32
}

// isOverAdmissionLimit charges the creator for the event at p, and reports whether it lacks the tokens.
func (b *Buffer) isOverAdmissionLimit(p position) bool {
	creator := genesis.Creator(p.creator)
	if p.sequence <= b.getUnchargedHeight(creator) || b.graph.IsForker(creator) {
		return false
	}
	account := &b.accounts[creator]
	if !account.isLeading {
		account.isLeading = true
		b.leadingCount++
	}
	// A creator that starts to flood with a single burst forfeits its tokens.
	if !b.isFlooding(creator) && p.sequence > max(b.commonHeight, b.graph.heights[creator])+floodEventCount && !b.isHonestCreatorLeading() {
		limit := b.getEventLimit(creator)
		account.tokens.Charge(b.now, limit, max(account.tokens.GetBalance(b.now, limit), 0))
	}
	account.signedHeight = max(account.signedHeight, p.sequence)
	b.chargeForEvents(creator, p)
	return p.sequence > account.chargedHeight
}

// ChargeForOwnEvent charges the next event of self, the node's own creator index, as the other nodes will.
func (b *Buffer) ChargeForOwnEvent(now time.Duration, self genesis.Creator) {
	b.now = now
	b.isOverAdmissionLimit(position{int32(self), b.graph.heights[self] + 1})
}

// GetOwnEventDelay returns the time until self has tokens for one more event plus half a burst. That half is reserved for the
// own header and the deadline event. Otherwise faulty labs could make the node emit so many events that every receiver delays
// those two.
func (b *Buffer) GetOwnEventDelay(now time.Duration, self genesis.Creator) time.Duration {
	if b.graph.heights[self] < b.commonHeight+unchargedEventCount {
		return 0
	}
	return b.accounts[self].tokens.GetDelay(now, b.getEventLimit(self), eventBurst/2)
}

// chargeForParents charges the creator of pending for its absent parents, until that creator has no tokens left.
func (b *Buffer) chargeForParents(pending *pendingEvent) {
	for _, parent := range pending.absent.positions {
		if b.chargeForEvents(pending.Creator, parent) {
			b.releaseDeferred(genesis.Creator(parent.creator))
		}
	}
}

// chargeForEvents takes one token of chargedCreator for each uncharged event of a chain up to last. It reports whether it took
// any.
func (b *Buffer) chargeForEvents(chargedCreator genesis.Creator, last position) (isCharged bool) {
	account := &b.accounts[last.creator]
	height := max(account.chargedHeight, b.getUnchargedHeight(genesis.Creator(last.creator)), b.graph.heights[last.creator])
	for ; height < last.sequence && b.accounts[chargedCreator].tokens.Take(b.now, b.getEventLimit(chargedCreator), 1); isCharged = true {
		height++
		account.chargedHeight = height
	}
	return isCharged
}

func (b *Buffer) getEventLimit(chargedCreator genesis.Creator) resource.Limit {
	if b.isFlooding(chargedCreator) {
		return b.buildStallLimit(1/float64(b.leadingCount)/b.timing.EventGap().Seconds(), eventBurst, b.stalledFor/floodStallDivisor)
	}
	sharerCount := len(b.accounts)
	if b.accounts[chargedCreator].isLeading {
		sharerCount = b.leadingCount
	}
	rate := min(1, sharedRateCount/float64(sharerCount)) / b.timing.EventGap().Seconds()
	return b.buildStallLimit(rate, eventBurst, b.stalledFor)
}

func (l *admissionLimit) isFlooding(creator genesis.Creator) bool {
	return l.accounts[creator].signedHeight > l.commonHeight+floodEventCount
}

// isHonestCreatorLeading reports whether more than f creators lead, as they do at a node that catches up with a busy round.
func (b *Buffer) isHonestCreatorLeading() bool { return b.leadingCount > b.graph.Config.FaultBound() }

// getUnchargedHeight returns the sequence up to which the events of creator cost no token.
func (b *Buffer) getUnchargedHeight(creator genesis.Creator) uint32 {
	if b.isFlooding(creator) && !b.isHonestCreatorLeading() {
		return b.commonHeight
	}
	return b.commonHeight + unchargedEventCount
}

// isPremature reports whether the event of a flooding creator at sequence is more than two bursts beyond all that are charged or
// admitted. A known forker's events have no admission limit.
func (b *Buffer) isPremature(creator genesis.Creator, sequence uint32) bool {
	height := max(b.accounts[creator].chargedHeight, b.commonHeight, b.graph.heights[creator])
	return b.isFlooding(creator) && sequence > height+2*eventBurst && !b.graph.IsForker(creator) && !b.isHonestCreatorLeading()
}

// buildStallLimit returns the Limit of a bucket whose rate grows with the stall duration, because the stall may be due to an
// honest event that lacks tokens.
func (b *Buffer) buildStallLimit(rate, burst float64, stalledFor time.Duration) resource.Limit {
	// Linear interpolation between the powers of two gives the same result on every CPU.
	stepCount, remainder := min(stalledFor, b.timing.MaxStall())/b.timing.StallStep, min(stalledFor, b.timing.MaxStall())%b.timing.StallStep
	rate *= float64((b.timing.StallStep+remainder)<<stepCount) / float64(b.timing.StallStep)
	return resource.Limit{Rate: rate, Burst: max(burst, rate*b.timing.ScanInterval.Seconds())}
}

// IsLeading reports whether creator has been more than unchargedEventCount events ahead of f+1 creators.
func (g *Graph) IsLeading(creator genesis.Creator) bool {
	return g.buffer != nil && g.buffer.accounts[creator].isLeading
}

// GetCommonHeight returns the height that more than f creators have reached.
func (g *Graph) GetCommonHeight() uint32 { return g.buffer.commonHeight }

// MaxEmptyEvents exceeds the markers of the grace period, which are a correct node's only events without an item or a flag.
const MaxEmptyEvents = 16

// HasTooManyEmptyEvents reports whether creator has signed more than MaxEmptyEvents of those. No other member can cause that.
func (g *Graph) HasTooManyEmptyEvents(creator genesis.Creator) bool {
	return len(g.buffer.accounts[creator].emptySequences) > MaxEmptyEvents
}

// countEmptyEvent takes each verified event, which may have been taken before.
func (b *Buffer) countEmptyEvent(c *candidate) {
	account, isEmpty := &b.accounts[c.Creator], len(c.body) == 0 && c.flags&(flagDeadline|flagWitness) == 0
	if isEmpty && !b.graph.HasTooManyEmptyEvents(c.Creator) && !slices.Contains(account.emptySequences, c.Sequence) {
		account.emptySequences = append(account.emptySequences, c.Sequence)
	}
}

// countHeight takes each first-branch event.
func (b *Buffer) countHeight(event *Event) {
	if int(event.Sequence) > len(b.creatorCounts) {
		b.creatorCounts = append(b.creatorCounts, 0)
	}
	if b.creatorCounts[event.Sequence-1]++; b.creatorCounts[event.Sequence-1] == b.graph.Config.FaultBound()+1 {
		b.commonHeight = event.Sequence
		for creator := range genesis.Creator(len(b.accounts)) {
			// An honest creator that has carried many headers must afford as many further events as the others emit.
			if b.isFlooding(creator) {
				b.accounts[creator].tokens.Refund(1)
			}
			b.releaseDeferred(creator)
		}
	}
	b.releaseDeferred(event.Creator)
}

// findDeferred returns creator's next event if it is pending and was over the admission limit, or nil.
func (b *Buffer) findDeferred(creator genesis.Creator) *pendingEvent {
	if b.pendingBytes[creator] == 0 {
		return nil
	}
	if next := b.byPosition[position{int32(creator), b.graph.heights[creator] + 1}]; next != nil && next.isDeferred {
		return next
	}
	return nil
}

func (b *Buffer) releaseDeferred(creator genesis.Creator) {
	if next := b.findDeferred(creator); next != nil {
		b.enqueue(next)
	}
}
