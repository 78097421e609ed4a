package dag

import "slices"

// Backlog holds the envelopes that have arrived and are not verified yet, in order of arrival. Queueing one costs far
// less than admitting it. So a node that is short of CPU keeps reading its sockets, knows which events it need not
// request, and sees a round close before it has admitted the deadline events.
type Backlog struct {
	graph   *Graph
	buffer  *Buffer
	entries []queuedEnvelope
	// heights holds the sequence up to which entries continue each creator's chain, or 0.
	heights []uint32
	// continuingBytes holds, by source, the length of the entries that continue a chain.
	continuingBytes map[int]int
	deadlines       queuedDeadlines
}

type queuedEnvelope struct {
	source   int
	envelope []byte
	// continuesChain says that the envelope raised its creator's ReceivedHeight.
	continuesChain bool
}

// NewBacklog returns the Backlog of graph, which must have a Buffer.
func NewBacklog(graph *Graph) *Backlog {
	return &Backlog{
		graph: graph, buffer: graph.buffer, heights: make([]uint32, len(graph.chains)),
		continuingBytes: map[int]int{}, deadlines: newQueuedDeadlines(len(graph.chains)),
	}
}

// Len returns the number of queued envelopes.
func (b *Backlog) Len() int { return len(b.entries) }

// IsBehind reports whether the last Process has left envelopes.
func (b *Backlog) IsBehind() bool { return b.buffer.isBehind }

// ContinuingBytes returns the length of source's queued envelopes that claim to be the next event of a chain.
func (b *Backlog) ContinuingBytes(source int) int { return b.continuingBytes[source] }

// ReceivedHeight is Buffer.HeldHeight, plus the queued envelopes that continue the chain without a gap.
func (b *Backlog) ReceivedHeight(creator int) uint32 {
	return b.buffer.skipPending(creator, max(b.buffer.HeldHeight(creator), b.heights[creator]))
}

// HasRoom reports whether the Buffer would keep the event that follows creator's ReceivedHeight.
func (b *Backlog) HasRoom(creator int) bool {
	return b.buffer.hasRoom(ID{Creator: creator, Sequence: b.ReceivedHeight(creator) + 1})
}

// Push queues an envelope whose creator is in range, and keeps it. It reports false for a copy of an admitted event.
func (b *Backlog) Push(source int, envelope []byte) bool {
	if b.buffer.isAdmitted(envelope) {
		return false
	}
	creator, sequence, _ := PeekPosition(envelope)
	entry := queuedEnvelope{source, envelope, sequence == b.ReceivedHeight(creator)+1 && !b.graph.IsForker(creator)}
	if entry.continuesChain {
		b.heights[creator] = sequence
		b.continuingBytes[source] += len(envelope)
	}
	b.entries = append(b.entries, entry)
	b.deadlines.consider(creator, envelope)
	return true
}

// Process removes the oldest maxCount envelopes and passes them to add, which calls Buffer.Add or discards them.
func (b *Backlog) Process(maxCount int, add func([]Batch)) {
	taken := b.entries[:min(maxCount, len(b.entries))]
	if len(taken) == 0 {
		return
	}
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
		if b.deadlines.forget(creator, entry.envelope); !entry.continuesChain {
			continue
		}
		b.continuingBytes[entry.source] -= len(entry.envelope)
		// The envelope was the chain's last queued one, or the Buffer has left a gap by not keeping it.
		if sequence == b.heights[creator] || sequence > b.buffer.HeldHeight(creator) {
			b.heights[creator] = 0
		}
	}
	clear(taken)
	if b.buffer.isBehind = len(taken) < len(b.entries); b.buffer.isBehind {
		b.entries = b.entries[len(taken):]
	} else {
		b.entries = taken[:0]
	}
}
