package dag

import (
	"maps"
	"slices"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/fetch"
	"github.com/jinhollow/jinhollow/internal/protocol/resource"
	"github.com/jinhollow/jinhollow/internal/protocol/timing"
)

const (
	// Requests for second branches and parent hashes are charged to the creator, not
	// known to have forked, whose event needs them. The budget is a rate and never a
	// cap, because an honest event's ancestors must stay fetchable. The rate starts at
	// baseFetchRate per second, which the blocked creators share equally, and doubles with
	// each StallStep that the round is stalled, up to MaxStall. Honest creators mostly
	// need the same events, so each is charged for few of them.
	baseFetchRate = 8
	fetchBurst    = 8
	// The blocked creators share sharedBurstCount further bursts, each enough for one honest event (journal/fork-floods.md).
	sharedBurstCount = 2
)

type retryState struct {
	attempt int
	fetch.Backoff
}

// startAttempt returns the number of earlier attempts (journal/fork-floods.md).
func (b *Buffer) startAttempt(retry *retryState) int {
	retry.Min, retry.Max = b.timing.MinFetchRetry(), b.timing.MaxFetchRetry
	retry.Fail(b.now)
	retry.attempt++
	return retry.attempt - 1
}

// scanState memoizes a pending event's visit during one traversal.
type scanState struct {
	scanNumber int
	// newestUpdate is the latest updatedAt among the event and its pending ancestors on second branches.
	newestUpdate time.Duration
	// visitedScans holds the last scan in which each pass of an ancestorWalk has completed the event.
	visitedScans [passCount]int
	// hasMissingAncestor says that passBranches has found an event to fetch.
	hasMissingAncestor bool
}

// creatorFetchState is the budget of a creator, and the last request for its first branch.
type creatorFetchState struct {
	tokens resource.Bucket
	// requestedHeight is the first sequence of the last request.
	requestedHeight uint32
	retryState
}

type fetcher struct {
	creators                            []creatorFetchState
	scanNumber                          int
	lastScanAt, nextScanAt, nextSweepAt time.Duration
	requests                            requestBuilder
}

func newFetcher(creatorCount int) fetcher {
	return fetcher{creators: make([]creatorFetchState, creatorCount)}
}

// startScans precedes the insertion of a pending event.
func (b *Buffer) startScans() {
	if b.Len() == 0 {
		b.nextScanAt = b.now + b.timing.ScanInterval
	}
}

func (b *Buffer) requestScan() {
	interval := max(b.timing.MinScanInterval, timing.ScanIntervalPerEvent*time.Duration(b.Len()))
	b.nextScanAt = min(b.nextScanAt, max(b.now, b.lastScanAt+interval))
}

// GetNextTick returns when Tick is next due.
func (b *Buffer) GetNextTick() (time.Duration, bool) { return b.nextScanAt, b.Len() > 0 }

// Tick admits what has become admissible, drops expired events and returns the
// requests that are due. stalledFor is how long the round has made no progress since its deadline.
func (b *Buffer) Tick(now, stalledFor time.Duration) []Request {
	b.now, b.stalledFor = now, stalledFor
	if b.drainQueue(); b.Len() == 0 || now < b.nextScanAt {
		return nil
	}
	for _, pending := range b.order {
		if !pending.isRemoved && !b.graph.IsForker(pending.Creator) {
			b.chargeForParents(pending)
		}
	}
	for creator := range genesis.Creator(len(b.creators)) {
		b.releaseDeferred(creator)
	}
	b.drainQueue()
	if now >= b.nextSweepAt && !b.isBehind {
		b.nextSweepAt = now + b.timing.IdleTimeout
		b.dropExpiredEvents()
	}
	b.order = slices.DeleteFunc(b.order, func(pending *pendingEvent) bool { return pending.isRemoved })
	limit := b.getFetchLimit()
	b.lastScanAt, b.nextScanAt = now, now+b.timing.ScanInterval
	b.scanNumber++
	for _, pending := range b.order {
		if !pending.isDeferred && !b.graph.IsForker(pending.Creator) {
			b.requestDependencies(pending, limit)
		}
	}
	return b.requests.takeRequests()
}

// getFetchLimit returns the Limit of each creator's requests (journal/fork-floods.md).
func (b *Buffer) getFetchLimit() resource.Limit {
	stalledFor := b.stalledFor
	blockedCount, waitingCount := b.countBlockedCreators()
	if b.graph.IncludesHonestCreator(blockedCount + waitingCount) {
		stalledFor = b.timing.MaxStall()
	}
	share := 1 / float64(max(blockedCount, 1))
	// An honest event may descend from a few events of each forker, which take up to two requests.
	forkerBurst := float64(float64(2*b.graph.forkerCount) * min(sharedBurstCount*share, 1))
	return b.buildStallLimit(share*baseFetchRate, fetchBurst+forkerBurst, stalledFor)
}

// countBlockedCreators returns the number of creators, not known forkers, with an event that needs a fetch, and the
// number of further ones with an event that descends from such an event.
func (b *Buffer) countBlockedCreators() (blockedCount, waitingCount int) {
	// blockedFrom holds, by creator, the sequence of such an event, or 0.
	blockedFrom := make([]uint32, len(b.creators))
	countCreators := func(isBlocked func(*pendingEvent) bool) (count int) {
		for _, pending := range b.order {
			if blockedFrom[pending.Creator] == 0 && !b.graph.IsForker(pending.Creator) && isBlocked(pending) {
				blockedFrom[pending.Creator] = pending.Sequence
				count++
			}
		}
		return count
	}
	if blockedCount = countCreators((*pendingEvent).needsFetch); blockedCount == 0 {
		return 0, 0
	}
	return blockedCount, countCreators(func(pending *pendingEvent) bool {
		return slices.ContainsFunc(pending.absent.positions, func(parent position) bool {
			return blockedFrom[parent.creator] != 0 && parent.sequence >= blockedFrom[parent.creator]
		})
	})
}

// requestDependencies requests what root and its pending ancestors on second branches lack, at the cost of root's creator.
//
// It follows all branches down to their start before it requests any other-parent of their events. Most other-parents lie on
// the same branches. Requesting them first would fetch each branch in ascending order, at one event per round trip.
func (b *Buffer) requestDependencies(root *pendingEvent, limit resource.Limit) {
	walk := ancestorWalk{Buffer: b, root: root.ID, chargedCreator: &b.creators[root.Creator], limit: limit}
	if walk.visit(root) && !root.hasMissingAncestor {
		walk.pass = passAllParents
		walk.visit(root)
	}
}

const (
	passBranches = iota
	passAllParents
	passCount
)

// ancestorWalk is one pass over the pending ancestors of an event.
type ancestorWalk struct {
	*Buffer
	root           ID
	chargedCreator *creatorFetchState
	limit          resource.Limit
	pass           int
}

// visit returns false if chargedCreator runs out of tokens. The ancestors of pending then stay unvisited, so that a walk
// for another creator can request them (journal/fork-floods.md).
func (w *ancestorWalk) visit(pending *pendingEvent) bool {
	if pending.visitedScans[w.pass] == w.scanNumber {
		return true
	}
	isOfForker := w.graph.IsForker(pending.Creator)
	if !w.isBehind && (isOfForker || w.now-pending.receivedAt >= w.timing.SlowCallAge) {
		for _, parent := range pending.absent.positions {
			w.requestPosition(parent, pending.source, w.root)
		}
	}
	if pending.absent.needsHashes && !w.requestItem(pending.source, &pending.hashRequest, requestHashes, pending.ID) {
		return false
	}
	hasMissingAncestor := false
	for _, missing := range pending.awaited {
		switch {
		case missing.held != nil:
			if !w.visit(missing.held) {
				return false
			}
			hasMissingAncestor = hasMissingAncestor || missing.held.hasMissingAncestor
		case !missing.isAdmitted && (w.pass == passAllParents || !isOfForker || missing.Creator == pending.Creator):
			if !w.requestItem(pending.source, &missing.retryState, requestBranch, missing.ID) {
				return false
			}
			hasMissingAncestor = w.pass == passBranches
		}
	}
	pending.visitedScans[w.pass], pending.hasMissingAncestor = w.scanNumber, hasMissingAncestor
	return true
}

// requestItem makes a request if one is due, and reports false if chargedCreator has no token.
func (w *ancestorWalk) requestItem(source genesis.Creator, retry *retryState, kind byte, id ID) bool {
	if !retry.IsReady(w.now) {
		return true
	}
	if !w.chargedCreator.tokens.Take(w.now, w.limit, 1) {
		return false
	}
	w.requests.add(Route{source, w.startAttempt(retry), w.root}, requestItem{kind, id, maxBranchLength})
	return true
}

func (b *Buffer) findPending(id ID) *pendingEvent {
	if pending := b.byHash[id.Hash]; pending != nil && pending.ID == id {
		return pending
	}
	return nil
}

// requestPosition requests the first gap in a creator's first branch up to parent. A held event does not end the gap at
// its start, because it may be a decoy on another branch than the parent's.
func (b *Buffer) requestPosition(parent position, source genesis.Creator, root ID) {
	creator := genesis.Creator(parent.creator)
	first := b.graph.heights[creator] + 1
	if first > parent.sequence || b.graph.IsForker(creator) {
		return
	}
	state := &b.creators[creator]
	if state.requestedHeight != first {
		state.requestedHeight, state.retryState = first, retryState{}
	}
	if state.IsReady(b.now) {
		last := first
		for last < parent.sequence && last-first < maxRangeLength-1 && !b.hasEvent(creator, last+1) {
			last++
		}
		item := requestItem{kind: requestRange, ID: ID{Creator: creator, Sequence: first}, count: int(last-first) + 1}
		b.requests.add(Route{source, b.startAttempt(&state.retryState), root}, item)
	}
}

// dropExpiredEvents drops the events that have timed out, and the forkers' events that no remaining event needs.
func (b *Buffer) dropExpiredEvents() {
	b.scanNumber++
	var live []*pendingEvent
	for _, pending := range b.order {
		if pending.isRemoved || b.graph.IsForker(pending.Creator) {
			continue
		}
		// Gossip would deliver a chain that waits for its admission limit again, and it would be verified again.
		if b.now-b.markAncestors(pending) < b.timing.PendingTimeout || b.findDeferred(pending.Creator) != nil {
			live = append(live, pending)
		}
	}
	b.scanNumber++
	for _, pending := range live {
		b.markAncestors(pending)
	}
	for _, pending := range b.order {
		if !pending.isRemoved && pending.scanNumber != b.scanNumber {
			b.drop(pending)
		}
	}
	isRemoved := func(pending *pendingEvent) bool { return pending.isRemoved }
	for parent, waiters := range b.positionWaiters {
		b.positionWaiters[parent] = slices.DeleteFunc(waiters, isRemoved)
	}
	maps.DeleteFunc(b.positionWaiters, func(_ position, waiters []*pendingEvent) bool { return len(waiters) == 0 })
	maps.DeleteFunc(b.missing, func(_ ID, missing *missingEvent) bool {
		missing.waiters = slices.DeleteFunc(missing.waiters, isRemoved)
		return len(missing.waiters) == 0
	})
}

// markAncestors visits pending and the pending events that it names by hash, and returns their latest update.
func (b *Buffer) markAncestors(pending *pendingEvent) time.Duration {
	if pending.scanNumber != b.scanNumber {
		pending.scanNumber, pending.newestUpdate = b.scanNumber, pending.updatedAt
		for _, missing := range pending.awaited {
			if missing.held != nil {
				pending.newestUpdate = max(pending.newestUpdate, b.markAncestors(missing.held))
			}
		}
	}
	return pending.newestUpdate
}
