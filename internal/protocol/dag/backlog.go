package dag

import (
	"slices"

	"github.com/jinhollow/jinhollow/genesis"
)

// Backlog holds the envelopes that have arrived and are not verified yet. Queueing one costs far less than admitting it. So an
// overloaded node keeps reading its sockets, and does not request the queued events again. It serves the creators round-robin,
// so that a burst delays another creator's event by one envelope per creator of the burst.
type Backlog struct {
	graph  *Graph
	buffer *Buffer
	// turns holds at most one envelope per creator in each turn. turns[0] has the number firstTurn, and
	// nextTurns holds, by creator, the number that follows the turn of its last envelope.
	turns               [][]queuedEnvelope
	firstTurn           int
	nextTurns           []int
	pushedCount, length int
	// uninspected holds the envelopes for RegisterHeaders.
	uninspected []queuedEnvelope
	// heights holds the sequence up to which entries continue each creator's chain, or 0.
	heights []uint32
	// continuingBytes is the length of the entries that continue a chain.
	continuingBytes int
	// floodTips holds the newest entry of each queued chain that would make its creator flooding.
	floodTips map[genesis.Creator]queuedEnvelope
	postponed []postponedChain // by creator
}

type queuedEnvelope struct {
	source       genesis.Creator
	arrivalIndex int
	envelope     []byte
	// continuesChain says that the envelope raised its creator's GetReceivedHeight.
	continuesChain bool
}

// NewBacklog returns the Backlog of graph, which must have a Buffer.
func NewBacklog(graph *Graph) *Backlog {
	return &Backlog{
		graph: graph, buffer: graph.buffer, heights: make([]uint32, len(graph.heights)),
		nextTurns: make([]int, len(graph.heights)),
		floodTips: map[genesis.Creator]queuedEnvelope{}, postponed: make([]postponedChain, len(graph.heights)),
	}
}

// Len returns the number of queued envelopes.
func (b *Backlog) Len() int { return b.length }

// IsBehind reports whether the last Process has left envelopes.
func (b *Backlog) IsBehind() bool { return b.buffer.isBehind }

// CountUnadmittedBytes returns the size of the queued envelopes that claim to be the next event of a chain, and of the pending
// events. After a fork it omits the latter, which may belong to a fork bomb that is never admitted.
func (b *Backlog) CountUnadmittedBytes() int {
	byteCount := b.continuingBytes
	if b.graph.forkerCount > 0 {
		return byteCount
	}
	for _, pendingBytes := range b.buffer.pendingBytes {
		byteCount += pendingBytes
	}
	return byteCount
}

// GetReceivedHeight is Buffer.GetHeldHeight, plus the queued envelopes that continue the chain without a gap.
func (b *Backlog) GetReceivedHeight(creator genesis.Creator) uint32 {
	return b.buffer.skipPending(creator, max(b.buffer.GetHeldHeight(creator), b.heights[creator]))
}

// HasCapacity reports whether the Buffer would get and keep the event that follows creator's GetReceivedHeight.
func (b *Backlog) HasCapacity(creator genesis.Creator) bool {
	next := ID{Creator: creator, Sequence: b.GetReceivedHeight(creator) + 1}
	return b.buffer.hasCapacity(next) && !b.buffer.isPremature(creator, next.Sequence)
}

// Push queues an envelope whose creator is in range, and keeps it. It reports false for a copy of an admitted event.
func (b *Backlog) Push(source genesis.Creator, envelope []byte) bool {
	if b.buffer.isAdmitted(envelope) {
		return false
	}
	creator, sequence, _ := PeekPosition(envelope)
	entry := queuedEnvelope{source, b.pushedCount, envelope, sequence == b.GetReceivedHeight(creator)+1 && !b.graph.IsForker(creator)}
	if entry.continuesChain {
		b.heights[creator] = sequence
		b.continuingBytes += len(envelope)
		if sequence > b.buffer.commonHeight+floodEventCount && !b.buffer.isFlooding(creator) {
			b.floodTips[creator] = entry
		}
	}
	turnIndex := max(b.nextTurns[creator]-b.firstTurn, 0)
	if turnIndex == len(b.turns) {
		b.turns = append(b.turns, nil)
	}
	b.turns[turnIndex], b.nextTurns[creator] = append(b.turns[turnIndex], entry), b.firstTurn+turnIndex+1
	b.pushedCount, b.length, b.uninspected = b.pushedCount+1, b.length+1, append(b.uninspected, entry)
	return true
}

// takeEnvelopes removes the next maxCount envelopes, and returns them in order of arrival, which is mostly topological.
func (b *Backlog) takeEnvelopes(maxCount int) []queuedEnvelope {
	taken := make([]queuedEnvelope, 0, min(maxCount, b.length))
	for len(taken) < cap(taken) {
		turn := b.turns[0]
		count := min(len(turn), cap(taken)-len(taken))
		if taken, b.turns[0] = append(taken, turn[:count]...), turn[count:]; count == len(turn) {
			b.turns[0], b.turns, b.firstTurn = nil, b.turns[1:], b.firstTurn+1
		}
	}
	b.length -= len(taken)
	slices.SortFunc(taken, func(first, second queuedEnvelope) int { return first.arrivalIndex - second.arrivalIndex })
	return taken
}

// Process removes the next maxCount envelopes and passes them to add, which calls Buffer.Add or discards them. It postpones the
// premature ones until a later call. They count as received, but not in Len.
func (b *Backlog) Process(maxCount int, add func([]Batch)) {
	taken := b.takePostponed(maxCount / 2)
	if taken = append(taken, b.takeEnvelopes(maxCount-len(taken))...); len(taken) == 0 {
		return
	}
	if tips := b.takeFloodTips(); len(tips) > 0 {
		add(tips)
	}
	takenCount := len(taken)
	taken = slices.DeleteFunc(taken, b.postponeEnvelope)
	var batches []Batch
	envelopes, start := make([][]byte, len(taken)), 0
	for index, entry := range taken {
		if envelopes[index] = entry.envelope; index+1 == len(taken) || taken[index+1].source != entry.source {
			batches, start = append(batches, Batch{entry.source, slices.Clip(envelopes[start : index+1])}), index+1
		}
	}
	add(batches)
	for _, entry := range taken {
		creator, sequence, _ := PeekPosition(entry.envelope)
		if !entry.continuesChain {
			continue
		}
		b.continuingBytes -= len(entry.envelope)
		// The envelope was the chain's last queued one, or the Buffer has left a gap by not keeping it.
		if sequence == b.heights[creator] || sequence > b.buffer.GetHeldHeight(creator) {
			b.heights[creator] = 0
		}
	}
	if b.buffer.isBehind = b.length > 0; !b.buffer.isBehind && len(taken) == takenCount {
		clear(b.uninspected)
		b.uninspected = b.uninspected[:0]
	}
}
