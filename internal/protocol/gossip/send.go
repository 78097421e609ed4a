package gossip

import (
	"cmp"
	"math"
	"slices"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/dag"
	"github.com/jinhollow/jinhollow/internal/protocol/lattice"
	"github.com/jinhollow/jinhollow/internal/protocol/machine"
	"github.com/jinhollow/jinhollow/internal/protocol/timing"
)

const (
	// itemOverheadBytes bounds the protobuf framing of an item, and a note's fields other than its body.
	itemOverheadBytes = 96
	// minStreamWindow is the least number of events of each stream that one tick considers for a neighbour.
	minStreamWindow = 4
)

// scheduleFlush arms the tick: at once after an idle period, otherwise one interval after the previous flush.
func (r *Round) scheduleFlush() { r.flushTimer.Arm(max(r.now, r.nextFlush)) }

// markUnsent queues the items of a stream that p lacks.
func (r *Round) markUnsent(p *peer, stream int) {
	if r.streams[stream].height > p.sent[stream] {
		p.unsent.Add(stream)
		r.scheduleFlush()
	}
}

// outbox splits one tick's output for a neighbour into messages.
type outbox struct {
	round     *Round
	peer      *peer
	batch     *Batch // nil if nothing is pending.
	itemBytes int
	// budget is the number of bytes that may still be sent.
	budget int
}

// reserve returns the batch to which the caller adds byteCount bytes.
func (o *outbox) reserve(byteCount int) *Batch {
	if o.itemBytes > 0 && o.itemBytes+byteCount > o.round.timing.GossipMessageBytes {
		o.finishMessage()
	}
	if o.batch == nil {
		o.batch = new(Batch)
	}
	o.itemBytes += byteCount
	o.spend(byteCount)
	return o.batch
}

func (o *outbox) spend(byteCount int) {
	o.budget -= byteCount
	o.round.chargeOutput(o.peer, byteCount)
}

func (o *outbox) finishMessage() {
	if o.batch != nil {
		o.round.output.Send(o.peer.id, machine.ChannelGossip, EncodeBatch(o.round.number, o.batch))
		o.batch, o.itemBytes = nil, 0
	}
}

// flushPeer emits what is pending for p. Unless announce is set, announcements only accompany other output.
func (r *Round) flushPeer(p *peer, announce bool) {
	out := outbox{round: r, peer: p, budget: r.getSendBudget(p)}
	r.writeHandshake(&out)
	if p.joined {
		r.writePing(&out)
		r.writeRequests(&out)
		r.writeKeys(&out)
		r.writeItems(&out)
		r.writeFetches(&out)
		if announce || out.batch != nil || len(p.unsentKeyAnnouncements) > 0 && !timing.IsOverloaded(r.core.Load.GetLag(r.now)) {
			r.writeAnnouncements(&out)
		}
	}
	out.finishMessage()
}

func (r *Round) writeHandshake(out *outbox) {
	p := out.peer
	if p.handshake == Batch_HANDSHAKE_NONE {
		return
	}
	var heights heightList
	for stream := range r.streams {
		if r.streams[stream].height > 0 {
			r.addAnnouncement(&heights, p, stream)
		}
	}
	batch := out.reserve(len(heights.pairs))
	batch.Handshake, batch.Salt = p.handshake, p.ownSalt
	batch.Announcements, batch.Checksums = heights.pairs, heights.checksums
	batch.Subscriptions = r.encodeSubscriptions(p)
	p.handshake, p.subscriptionsChanged = Batch_HANDSHAKE_NONE, false
	clear(p.unannounced)
	out.finishMessage()
}

func (r *Round) encodeSubscriptions(p *peer) []byte {
	creators := lattice.NewCreatorSet(r.creatorCount)
	for creator, route := range r.routes {
		if route.upstream == p || route.backup == p {
			creators.Add(genesis.Creator(creator))
		}
	}
	return creators.AppendBitmap(nil, r.creatorCount)
}

func (r *Round) writeRequests(out *outbox) {
	p := out.peer
	if p.subscriptionsChanged {
		out.reserve(0).Subscriptions, p.subscriptionsChanged = r.encodeSubscriptions(p), false
	}
	if !p.unrequested.IsEmpty() {
		var heights heightList
		for stream := range p.unrequested.All() {
			heights.add(stream, r.getHeldHeight(stream))
			p.addRequestedRun(stream)
		}
		clear(p.unrequested)
		out.reserve(len(heights.pairs)).Requests = heights.pairs
	}
}

// writeItems sends notes, then events in topological order, until the rate limit is reached.
func (r *Round) writeItems(out *outbox) {
	p := out.peer
	events := r.unsentEvents[:0]
	// A long backlog is sent in windows, so that a tick's work does not depend on it. Events from
	// firstOmitted on must wait, because they may descend from one beyond its stream's window.
	window := uint32(max(minStreamWindow, r.timing.SendWindowEvents/max(p.unsent.Count(), 1)))
	firstOmitted := int32(math.MaxInt32)
	for stream := range p.unsent.All() {
		s := &r.streams[stream]
		p.unsent.Remove(stream)
		if stream < r.creatorCount {
			for height := p.sent[stream]; height < s.height && !r.isForked(stream); height++ {
				event := r.graph.GetEvent(genesis.Creator(stream), height+1)
				if events = append(events, event); height-p.sent[stream] == window {
					firstOmitted = min(firstOmitted, event.Index)
					break
				}
			}
			continue
		}
		for ; p.sent[stream] < s.height && out.budget > 0; p.sent[stream]++ {
			note := s.notes[p.sent[stream]]
			batch := out.reserve(len(note.Body) + itemOverheadBytes)
			batch.Notes = append(batch.Notes, note)
		}
		r.markUnsent(p, stream)
	}
	slices.SortFunc(events, func(first, second *dag.Event) int { return cmp.Compare(first.Index, second.Index) })
	for _, event := range events {
		if out.budget <= 0 || event.Index >= firstOmitted {
			r.markUnsent(p, int(event.Creator))
			continue
		}
		envelope := r.graph.GetEnvelope(event)
		batch := out.reserve(len(envelope) + itemOverheadBytes)
		batch.Events, p.sent[event.Creator] = append(batch.Events, envelope), event.Sequence
	}
	r.unsentEvents = events
}

// writeFetches sends fork proofs, and the requests and replies by which the consensus layer resolves forks.
func (r *Round) writeFetches(out *outbox) {
	p := out.peer
	for _, proof := range r.forkProofs[p.sentProofCount:] {
		batch := out.reserve(len(proof) + itemOverheadBytes)
		batch.ForkProofs = append(batch.ForkProofs, proof)
	}
	for _, request := range p.fetchRequests {
		batch := out.reserve(len(request) + itemOverheadBytes)
		batch.FetchRequests = append(batch.FetchRequests, request)
	}
	p.requestedReplyCount += len(p.fetchRequests)
	p.sentProofCount, p.fetchRequests = len(r.forkProofs), nil
	for ; len(p.unansweredFetches) > 0 && out.budget > 0; p.unansweredFetches = p.unansweredFetches[1:] {
		reply, cost, err := r.graph.Serve(p.unansweredFetches[0])
		if err != nil {
			r.reportFaulty(p.creator)
			return
		}
		if out.spend(cost); len(reply) > 0 {
			batch := out.reserve(len(reply) + itemOverheadBytes)
			batch.FetchReplies = append(batch.FetchReplies, reply)
		}
	}
	if len(p.unansweredFetches) > 0 {
		r.scheduleFlush()
	}
}

// writeAnnouncements announces the new heights that p is not known to have reached.
func (r *Round) writeAnnouncements(out *outbox) {
	p := out.peer
	var heights heightList
	for stream := range p.unannounced.All() {
		if r.streams[stream].height > p.sent[stream] {
			r.addAnnouncement(&heights, p, stream)
		}
	}
	clear(p.unannounced)
	if keys := machine.Take(&p.unsentKeyAnnouncements); len(keys) > 0 {
		out.reserve(len(keys)).KeyAnnouncements = keys
	}
	if len(heights.pairs) > 0 {
		batch := out.reserve(len(heights.pairs))
		batch.Announcements, batch.Checksums = heights.pairs, heights.checksums
	}
}
