package dag

import (
	"slices"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/machine"
	"github.com/jinhollow/jinhollow/internal/protocol/timing"
	"github.com/jinhollow/jinhollow/signing"
)

// pendingOverhead is what a pending event adds to its length, against the limit PendingBytes.
const pendingOverhead = 512

// VerificationBatchSize is the number of events or notes whose signatures are verified together.
const VerificationBatchSize = 128

// Batch is the envelopes that one peer sent.
type Batch struct {
	Source    genesis.Creator
	Envelopes [][]byte
}

// Receipt counts what became of a peer's envelopes. Invalid envelopes are
// malformed or wrongly signed, or break a validity rule: an honest peer sends
// none. Duplicate includes the events that were dropped unread.
type Receipt struct {
	New, Duplicate, Invalid int
	// FreeBytes is the length of the envelopes that are not charged to the peer: the New ones, and all in a certified round.
	FreeBytes int
}

// DroppedEvent is an event that a Receipt counted as New, and that expired or proved invalid while it was pending.
type DroppedEvent struct {
	Source genesis.Creator
	Size   int
}

// pendingEvent is a candidate with verified signatures that waits for admission.
type pendingEvent struct {
	*candidate
	// parentHashes, once set, is the verified preimage of parentDigest.
	parentHashes []byte
	// absent has no events: awaited holds those, of which awaitedCount are not admitted yet.
	absent       dependencies
	awaited      []*missingEvent
	awaitedCount int
	source       genesis.Creator
	// isDeferred says that the event is over its creator's admission limit.
	isDeferred, isRemoved, isQueued bool
	// updatedAt is when the event, or one that it waits for, last arrived.
	receivedAt, updatedAt time.Duration
	hashRequest           retryState
	scanState
}

func (p *pendingEvent) needsFetch() bool { return p.absent.needsHashes || p.awaitedCount > 0 }

// Buffer verifies the events that peers send, holds them until their parents are
// admitted, and requests what they lack. An event of a known forker is kept
// only if another pending event names its hash.
type Buffer struct {
	graph  *Graph
	timing timing.Schedule
	now    time.Duration
	// stalledFor is the last argument of Tick.
	stalledFor time.Duration

	byHash     map[signing.Hash]*pendingEvent
	byPosition map[position]*pendingEvent // except the events of known forkers
	// order lists the pending events, and some removed ones, by arrival.
	order           []*pendingEvent
	pendingBytes    []int
	heldHeights     []uint32 // lower bounds of GetHeldHeight
	positionWaiters map[position][]*pendingEvent
	missing         map[ID]*missingEvent
	queue           []*pendingEvent
	dropped         []DroppedEvent

	admittedCount int
	// isBehind says that envelopes wait in the Backlog for lack of CPU time. What pending events lack may be among them.
	isBehind bool

	admissionLimit
	fetcher
}

// missingEvent is an absent event that pending events name by hash.
type missingEvent struct {
	ID
	// held is the event itself while it is pending.
	held       *pendingEvent
	isAdmitted bool
	waiters    []*pendingEvent
	retryState
}

// NewBuffer returns the Buffer of graph, which can have only one.
func NewBuffer(graph *Graph) *Buffer {
	creatorCount := len(graph.heights)
	b := &Buffer{
		graph: graph, byHash: map[signing.Hash]*pendingEvent{}, byPosition: map[position]*pendingEvent{},
		pendingBytes: make([]int, creatorCount), positionWaiters: map[position][]*pendingEvent{}, missing: map[ID]*missingEvent{},
		heldHeights: make([]uint32, creatorCount), fetcher: newFetcher(creatorCount),
		admissionLimit: admissionLimit{accounts: make([]eventAccount, creatorCount)}, timing: graph.Tuning.GetSchedule(graph.Config, graph.PeriodState),
	}
	graph.buffer = b
	return b
}

func (id ID) getPosition() position { return position{int32(id.Creator), id.Sequence} }

// Len returns the number of pending events.
func (b *Buffer) Len() int { return len(b.byHash) }

// GetHeldHeight returns the length of creator's first branch, plus the pending events that continue it without a gap.
func (b *Buffer) GetHeldHeight(creator genesis.Creator) uint32 {
	b.heldHeights[creator] = b.skipPending(creator, max(b.heldHeights[creator], b.graph.heights[creator]))
	return b.heldHeights[creator]
}

// skipPending raises height by the pending events of creator that follow it without a gap.
func (b *Buffer) skipPending(creator genesis.Creator, height uint32) uint32 {
	for b.pendingBytes[creator] > 0 && b.hasEvent(creator, height+1) {
		height++
	}
	return height
}

func (b *Buffer) hasEvent(creator genesis.Creator, sequence uint32) bool {
	return b.graph.GetEvent(creator, sequence) != nil || b.byPosition[position{int32(creator), sequence}] != nil
}

// Add verifies the batches together, admits what it can, and returns one Receipt per batch.
// After an invalid envelope it verifies at most VerificationBatchSize further ones from that source.
func (b *Buffer) Add(now time.Duration, batches []Batch) []Receipt {
	b.now = now
	in := addition{Buffer: b, batches: batches, receipts: make([]Receipt, len(batches))}
	for batchIndex, batch := range batches {
		for _, envelope := range batch.Envelopes {
			if slices.Contains(in.faultySources, batch.Source) {
				break
			}
			if in.selectEnvelope(batchIndex, envelope); len(in.candidates) == VerificationBatchSize {
				in.admitSelected()
			}
		}
	}
	in.admitSelected()
	return in.receipts
}

// intake is the state of one call of Buffer.Add.
type addition struct {
	*Buffer
	batches       []Batch
	receipts      []Receipt
	faultySources []genesis.Creator

	// candidates wait for verification, and batchIndexes says where each came from.
	candidates   []*candidate
	batchIndexes []int
	// A requested event may be followed by ancestorBudget self-ancestors, of which nextAncestor is the first.
	nextAncestor   signing.Hash
	ancestorBudget int
}

func (in *addition) countInvalid(batchIndex int) {
	in.receipts[batchIndex].Invalid++
	in.faultySources = append(in.faultySources, in.batches[batchIndex].Source)
}

// selectEnvelope adds an envelope to the candidates, unless it is a duplicate or the Buffer would not keep it.
func (in *addition) selectEnvelope(batchIndex int, envelope []byte) {
	if in.isAdmitted(envelope) {
		in.receipts[batchIndex].Duplicate++
		return
	}
	c, err := in.graph.parse(envelope)
	if err != nil {
		in.countInvalid(batchIndex)
		return
	}
	// The candidates may use up the creator's capacity, and c would then be verified only to be discarded.
	if in.mayExhaustCapacity(c.Creator) {
		in.admitSelected()
		if slices.Contains(in.faultySources, in.batches[batchIndex].Source) {
			return
		}
	}
	// An event that is missing but not yet requested is not awaited, or a neighbour could push past the fetch budget.
	missing := in.missing[c.ID]
	isRequested := missing != nil && missing.attempt > 0
	isAncestor := c.Hash == in.nextAncestor && in.ancestorBudget > 0
	// A copy is a duplicate only if its signature is equal too: it must not hide behind a forged one.
	isCopy := slices.ContainsFunc(in.candidates, func(other *candidate) bool { return other.ID == c.ID && other.signature == c.signature })
	if isCopy || in.isKnown(c, in.batches[batchIndex].Source) || !(isRequested || isAncestor || in.hasCapacity(c.ID)) {
		in.receipts[batchIndex].Duplicate++
		return
	}
	if isRequested {
		in.ancestorBudget = maxBranchLength
	}
	if isRequested || isAncestor {
		in.nextAncestor = c.selfParentHash
		in.ancestorBudget--
	}
	in.candidates, in.batchIndexes = append(in.candidates, c), append(in.batchIndexes, batchIndex)
}

// mayExhaustCapacity reports whether creator has capacity left, but none if all its candidates become pending.
func (in *addition) mayExhaustCapacity(creator genesis.Creator) bool {
	freeBytes := in.timing.PendingBytes - in.pendingBytes[creator]
	if freeBytes <= 0 || in.graph.IsForker(creator) {
		return false
	}
	for _, c := range in.candidates {
		if c.Creator == creator {
			freeBytes -= c.getPendingSize()
		}
	}
	return freeBytes <= 0
}

func (in *addition) admitSelected() {
	for index, isValid := range in.graph.verifyCandidates(in.candidates) {
		c, batchIndex := in.candidates[index], in.batchIndexes[index]
		switch receipt, source := &in.receipts[batchIndex], in.batches[batchIndex].Source; {
		case isValid && in.isKnown(c, source):
			receipt.Duplicate++
		case isValid && in.insert(c, source) == nil:
			receipt.New++
			receipt.FreeBytes += len(c.envelope) + len(c.hints)
		default:
			in.countInvalid(batchIndex)
		}
		in.drainQueue()
	}
	in.candidates, in.batchIndexes = in.candidates[:0], in.batchIndexes[:0]
}

// isAdmitted recognizes a first-branch event without hashing it.
func (b *Buffer) isAdmitted(envelope []byte) bool {
	creator, sequence, _ := PeekPosition(envelope)
	event := b.graph.GetEvent(creator, sequence)
	return event != nil && string(event.envelope) == string(envelope)
}

func (b *Buffer) isKnown(c *candidate, source genesis.Creator) bool {
	if pending := b.byHash[c.Hash]; pending != nil {
		pending.source = source
		return true
	}
	return b.graph.Find(c.ID) != nil
}

// hasCapacity reports whether the Buffer would keep the event id although no pending event names its hash.
func (b *Buffer) hasCapacity(id ID) bool {
	return !b.graph.IsForker(id.Creator) && (id.Sequence <= b.graph.heights[id.Creator]+1 || b.pendingBytes[id.Creator] < b.timing.PendingBytes)
}

func (g *Graph) registerFork(c *candidate, sibling certificate.EventClaim) {
	g.registerEvidence(certificate.NewEventEvidence(sibling, g.newClaim(c.ID, c.envelope)))
}

// insert admits or buffers a verified candidate. It fails if the candidate is invalid.
func (b *Buffer) insert(c *candidate, source genesis.Creator) error {
	g := b.graph
	g.observer.OnSigned(c.ID)
	b.countEmptyEvent(c)
	if sibling := g.GetEvent(c.Creator, c.Sequence); sibling != nil {
		g.registerFork(c, g.GetClaim(sibling))
	} else if sibling := b.byPosition[c.getPosition()]; sibling != nil {
		g.registerFork(c, g.newClaim(sibling.ID, sibling.envelope))
	}
	// A new fork turns waits by position into waits by hash, which may name c.
	b.drainQueue()
	missing := b.missing[c.ID]
	if missing != nil {
		for _, waiter := range missing.waiters {
			waiter.updatedAt = b.now
		}
	} else if !b.hasCapacity(c.ID) {
		return nil
	}
	pending := &pendingEvent{candidate: c, source: source, receivedAt: b.now, updatedAt: b.now}
	isBlocked, err := b.attemptAdmission(pending)
	if isBlocked {
		b.startScans()
		b.byHash[c.Hash], b.order = pending, append(b.order, pending)
		b.pendingBytes[c.Creator] += c.getPendingSize()
		if missing != nil {
			missing.held = pending
		}
		if !g.IsForker(c.Creator) {
			b.byPosition[c.getPosition()] = pending
		}
		// An update stays timely although the event that carries it is blocked.
		for _, header := range c.Headers {
			g.registerStandaloneHeader(header)
		}
		if pending.needsFetch() {
			b.requestScan()
		}
	}
	return err
}

func (c *candidate) getPendingSize() int {
	size := len(c.envelope) + len(c.hints) + pendingOverhead
	// A decoded set can be much longer than its encoding.
	for _, endorsement := range c.Endorsements {
		size += 8 * len(endorsement.Participants)
	}
	return size
}

// TakeDropped returns the events that were dropped since the previous call.
func (b *Buffer) TakeDropped() []DroppedEvent { return machine.Take(&b.dropped) }

func (b *Buffer) drop(pending *pendingEvent) {
	// A known forker's events came on request, or before the fork was known.
	if !b.graph.IsForker(pending.Creator) {
		b.dropped = append(b.dropped, DroppedEvent{Source: pending.source, Size: len(pending.envelope)})
	}
	b.remove(pending)
}

func (b *Buffer) remove(pending *pendingEvent) {
	pending.isRemoved = true
	delete(b.byHash, pending.Hash)
	if missing := b.missing[pending.ID]; missing != nil {
		missing.held = nil
	}
	if b.byPosition[pending.getPosition()] == pending {
		delete(b.byPosition, pending.getPosition())
	}
	b.pendingBytes[pending.Creator] -= pending.getPendingSize()
	if pending.Sequence > b.graph.heights[pending.Creator] {
		b.heldHeights[pending.Creator] = 0
	}
	if len(b.byHash) == 0 {
		b.order = nil
		clear(b.positionWaiters)
		clear(b.missing)
	}
}

// attemptAdmission admits pending, or registers it as a waiter and reports that it is blocked.
func (b *Buffer) attemptAdmission(pending *pendingEvent) (isBlocked bool, err error) {
	if pending.isDeferred = b.isOverAdmissionLimit(pending.getPosition()); pending.isDeferred {
		return true, nil
	}
	// The earlier result still holds while one of its dependencies is absent.
	if pending.awaitedCount > 0 || b.waitForPosition(pending) {
		return true, nil
	}
	var event *Event
	if event, pending.absent, err = b.graph.admit(pending.candidate, pending.parentHashes); event != nil || err != nil {
		return false, err
	}
	b.chargeForParents(pending)
	b.waitForPosition(pending)
	ids := machine.Take(&pending.absent.events)
	pending.awaited, pending.awaitedCount = make([]*missingEvent, len(ids)), len(ids)
	for index, id := range ids {
		missing := b.missing[id]
		if missing == nil {
			missing = &missingEvent{ID: id, held: b.findPending(id)}
			b.missing[id] = missing
		}
		missing.waiters, pending.awaited[index] = append(missing.waiters, pending), missing
	}
	return true, nil
}

// waitForPosition registers pending for one position that it still lacks, if there is one.
func (b *Buffer) waitForPosition(pending *pendingEvent) bool {
	for positions := &pending.absent.positions; len(*positions) > 0; *positions = (*positions)[1:] {
		if parent := (*positions)[0]; parent.sequence > b.graph.heights[parent.creator] && !b.graph.IsForker(genesis.Creator(parent.creator)) {
			b.positionWaiters[parent] = append(b.positionWaiters[parent], pending)
			return true
		}
	}
	return false
}

func (b *Buffer) enqueue(events ...*pendingEvent) {
	for _, pending := range events {
		if !pending.isQueued && !pending.isRemoved {
			pending.isQueued, b.queue = true, append(b.queue, pending)
		}
	}
}

// handleFork retries the pending events that wait for creator's first branch, because gossip no longer extends a forker's
// chain.
func (b *Buffer) handleFork(creator genesis.Creator) {
	for _, pending := range b.order {
		if pending.isRemoved {
			continue
		}
		if pending.Creator == creator {
			delete(b.byPosition, pending.getPosition())
		}
		positions := pending.absent.positions
		waitsForForker := len(positions) > 0 && genesis.Creator(positions[0].creator) == creator
		if waitsForForker || (pending.Creator == creator && pending.isDeferred) {
			b.enqueue(pending)
		}
	}
}

// drainQueue retries the pending events that admissions, also those by Graph.AddTrusted, have unblocked.
func (b *Buffer) drainQueue() {
	for {
		for ; b.admittedCount < len(b.graph.events); b.admittedCount++ {
			b.wakeWaiters(b.graph.events[b.admittedCount])
		}
		if len(b.queue) == 0 {
			return
		}
		pending := b.queue[0]
		b.queue, pending.isQueued = b.queue[1:], false
		if pending.isRemoved {
			continue
		}
		if b.graph.Find(pending.ID) != nil {
			b.remove(pending)
		} else if isBlocked, err := b.attemptAdmission(pending); err != nil {
			b.drop(pending)
		} else if !isBlocked {
			b.remove(pending)
		} else if pending.needsFetch() {
			b.requestScan()
		}
	}
}

func (b *Buffer) wakeWaiters(event *Event) {
	if missing := b.missing[event.ID]; missing != nil {
		delete(b.missing, event.ID)
		for _, waiter := range missing.waiters {
			waiter.updatedAt = b.now
			if waiter.awaitedCount--; waiter.awaitedCount == 0 {
				b.enqueue(waiter)
			}
		}
		*missing = missingEvent{isAdmitted: true}
	}
	if !event.FirstBranch {
		return
	}
	if waiters := b.positionWaiters[event.getPosition()]; waiters != nil {
		delete(b.positionWaiters, event.getPosition())
		b.enqueue(waiters...)
	}
	b.countHeight(event)
}
