package dispersal

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/lattice"
	"github.com/jinhollow/jinhollow/internal/protocol/machine"
	"github.com/jinhollow/jinhollow/internal/update"
)

// A full node's hello or reply costs a pass over all updates and their announcements, and a light node's a closing proof.
// The driver stops reading from a peer that sends too many.
const handshakeCost = 256 << 10

// peer is one neighbour's state in one round.
type peer struct {
	id     genesis.Participant
	isFull bool
	// sentCount counts the segments sent to the peer, except first copies, and deliveredCount the requested ones that it delivered.
	sentCount, deliveredCount int
	// plannedCount is the number of its first copies in the first attempt, and failureCount that of the attempts in which it left any unacknowledged.
	plannedCount, failureCount int
	receiverState              receiverState
	// reportedHolders is the union of its Message.FailedHolders.
	reportedHolders lattice.Bits
	// transferTime is the one that it has reported.
	transferTime time.Duration
	// hasSentProof bounds the closing proofs that it makes this node verify.
	hasSentProof bool
	*link
}

// link is the state of a connected peer.
type link struct {
	// isOpen says that the peer is known to have the round open.
	isOpen, hasSentReveal bool
	interest              update.ChunkSet
	// available holds the chunks that the peer announced, by participant. If either end is a light node, its one
	// element is for that node's payload.
	available []update.ChunkSet
	// firstCopies are the FirstCopies of the peer.
	firstCopies update.ChunkSet
	// These are chunks of the own payload: its first copies, those that it may request, the first copies that it has requested
	// with the further copies that it has begun to get, and all that it was sent.
	assigned, offered, claimed, sentOwn update.ChunkSet
	ownRequestCount                     int
	// A slow upload of the peer's own payload does not hold up the requests for what it relays.
	asLab, asHolder source
	// queues holds its requests by sendClass.
	queues [classOverQuota][]update.SegmentID
	flight flight
	// unreportedCount is the next Message.ReceivedCount.
	unreportedCount int
	// activeAt is when the link opened or a chunk last moved.
	activeAt time.Duration
	// lastMessageAt is when its last message or segment arrived, and sentAt the step of the last message to it.
	lastMessageAt, sentAt time.Duration
	outbox                Message
}

func (l *link) recordInput(now time.Duration) { l.lastMessageAt, l.asHolder.isSilent = now, false }

// findPeer returns a connected peer, or nil.
func (r *roundState) findPeer(id genesis.Participant) *peer {
	if int(id) >= len(r.peersByID) || r.peersByID[id] == nil || r.peersByID[id].link == nil {
		return nil
	}
	return r.peersByID[id]
}

// getAvailable returns the element of p.available for participant, or nil if the link does not carry that payload.
func (r *roundState) getAvailable(p *peer, participant genesis.Participant) *update.ChunkSet {
	switch {
	case p.isFull && r.isFull():
		return &p.available[participant]
	case p.isFull && participant == r.Self, !p.isFull && participant == p.id:
		return &p.available[0]
	}
	return nil
}

func (r *Round) addPeer(now time.Duration, id genesis.Participant) {
	if !r.Config.IsActive(id) || !(r.isFull() || r.Config.IsFull(id)) {
		return
	}
	if r.peersByID[id] == nil {
		r.peersByID[id] = &peer{id: id, isFull: r.Config.IsFull(id), reportedHolders: lattice.NewBits(len(r.entries))}
	}
	p, payloadCount := r.peersByID[id], 1
	if p.isFull && r.isFull() {
		payloadCount = len(r.entries)
	}
	p.link = &link{available: make([]update.ChunkSet, payloadCount), outbox: Message{IsHello: true, Interest: r.downloads.interest}}
	p.asLab, p.asHolder = source{peer: p, requests: r.downloads.labRequests}, source{peer: p, requests: r.downloads.holderRequests}
	if r.peers = append(r.peers, p); p.isFull {
		r.fullPeers = append(r.fullPeers, p)
	}
	r.sendOutbox(p)
}

func (r *Round) removePeer(now time.Duration, id genesis.Participant) {
	if p := r.findPeer(id); p != nil {
		r.downloads.cancelRequests(p)
		p.link = nil
		isRemoved := func(other *peer) bool { return other == p }
		r.peers, r.fullPeers = slices.DeleteFunc(r.peers, isRemoved), slices.DeleteFunc(r.fullPeers, isRemoved)
		r.scheduleStep(now)
	}
}

// repeatHellos makes the full neighbours announce everything again.
func (r *Round) repeatHellos(now time.Duration) {
	if !r.downloads.needsHello || now < r.downloads.nextHello {
		return
	}
	r.downloads.needsHello, r.downloads.nextHello = false, now+r.timing.ChunkTimeout()
	for _, p := range r.peers {
		clear(p.available)
		p.outbox.IsHello, p.outbox.Interest = true, r.downloads.interest
	}
}

func (r *Round) receiveMessage(now time.Duration, p *peer, message *Message) error {
	if err := r.validateMessage(p, message); err != nil {
		return err
	}
	r.downloads.meter.lastInputAt = now
	p.recordInput(now)
	isHandshake := message.IsHello || message.IsReply
	if isHandshake {
		r.ready.Charges = append(r.ready.Charges, machine.Charge{Peer: p.id, Cost: handshakeCost})
	}
	if err := r.deliveries.receiveProgress(p, message.Progress); err != nil {
		return err
	}
	if err := r.publisher.receiveFailedHolders(p, message.FailedHolders); err != nil {
		return err
	}
	if message.IsHello {
		r.downloads.cancelRequests(p)
		clear(p.available)
		clear(p.queues[:])
		p.flight = flight{}
		p.outbox.IsReply, p.outbox.Interest = true, r.downloads.interest
	}
	if isHandshake {
		wasOpen := p.isOpen
		p.isOpen, p.interest, p.activeAt = true, 0, now
		if !wasOpen {
			r.publisher.reassignUnclaimedChunks(p)
		}
		p.outbox.FirstCopies, p.outbox.Announcements = p.assigned, nil
		p.outbox.FailedHolders = r.downloads.failedHolders
		r.advisor.receiveTransferTime(p, message.TransferMilliseconds)
		r.sendClosing(p)
	}
	if added := message.Interest &^ p.interest; added != 0 || isHandshake {
		p.interest |= added
		r.announceStored(p, added)
	}
	if r.isFull() {
		r.downloads.receiveFirstCopies(p, message.FirstCopies)
		for participant, index := range message.Rejections.All() {
			r.downloads.receiveRejection(now, p, participant, index)
		}
	}
	for participant, index := range message.Announcements.All() {
		*r.getAvailable(p, participant) |= 1 << index
	}
	if r.publisher.isUploading() {
		r.publisher.readAcknowledgements(now)
	}
	r.uploads.window.confirmSegments(now, p, message.ReceivedCount)
	r.scheduleStep(now)
	err := r.uploads.queueRequests(now, p, message.Requests)
	if len(message.Requests) > 0 || message.ReceivedCount > 0 {
		r.uploads.sendSegments(now)
	}
	return errors.Join(err, r.receiveClosing(now, p, message))
}

func (r *Round) validateMessage(p *peer, message *Message) error {
	for _, list := range [...]ChunkList{message.Announcements, message.Rejections} {
		for participant, index := range list.All() {
			if int(participant) >= len(r.entries) || index >= r.Geometry.ChunkCount || r.getAvailable(p, participant) == nil {
				return fmt.Errorf("chunk %d of participant %d is out of range", index, participant)
			}
		}
	}
	for participant, index := range message.Requests.All() {
		if int(participant) >= len(r.entries) || index >= r.Geometry.SegmentCount || r.getAvailable(p, participant) == nil {
			return fmt.Errorf("segment %d of participant %d is out of range", index, participant)
		}
	}
	if (message.Interest|message.FirstCopies)&^r.Geometry.GetAllChunks() != 0 {
		return fmt.Errorf("chunk set exceeds %d chunks", r.Geometry.ChunkCount)
	}
	if count := max(message.Requests.Count(), message.Rejections.Count()); count > maxPendingSegments {
		return fmt.Errorf("%d requests or rejections, expected at most %d", count, maxPendingSegments)
	}
	if !p.isFull && len(message.Requests) > 0 {
		return errors.New("a light node requests chunks")
	}
	return nil
}

// announceStored announces the stored chunks with the given indexes, and all those of p's own payload.
func (r *Round) announceStored(p *peer, indexes update.ChunkSet) {
	if !r.isFull() {
		p.outbox.Announcements.Add(r.Self, p.offered)
		return
	}
	p.outbox.Announcements.Add(p.id, r.entries[p.id].stored)
	for index := 0; p.isFull && index < len(r.entries); index++ {
		chunks := r.entries[index].stored & indexes
		if index == int(r.Self) && r.publisher.publication != nil {
			if r.publisher.publication.state == uploadComplete {
				p.offered |= indexes
			}
			chunks = r.entries[index].stored & p.offered & (indexes | p.assigned)
		}
		p.outbox.Announcements.Add(genesis.Participant(index), chunks)
	}
}

// rejectChunks ends p's requests for chunks, and any offer of them.
func (r *roundState) rejectChunks(p *peer, participant genesis.Participant, chunks update.ChunkSet) {
	if participant == r.Self && chunks != 0 {
		p.offered &^= chunks
		p.outbox.Announcements.removeChunks(participant, chunks)
	}
	if p.outbox.Rejections.Count()+chunks.Count() <= maxPendingSegments {
		p.outbox.Rejections.Add(participant, chunks)
	}
}

// sendMessages sends each neighbour at most one message. A lab learns of every chunk of its payload, as an acknowledgement.
func (r *Round) sendMessages() {
	if !r.isFull() {
		r.announcements = nil
	}
	for participant, index := range r.announcements.All() {
		if lab := r.findPeer(participant); lab != nil && lab.isOpen {
			lab.outbox.Announcements.Add(participant, 1<<index)
		}
	}
	for _, p := range r.peers {
		if p.isFull && p.isOpen {
			for participant, index := range r.announcements.All() {
				// A holder that is late may still have a request for the chunk in its queue.
				if p.asHolder.state == sourceFailed || !p.available[participant].Contains(index) {
					p.outbox.Announcements.Add(participant, 1<<index&p.interest)
				}
			}
		}
		if !r.mayDelayOutbox(p) {
			r.sendOutbox(p)
		}
	}
	r.announcements = r.announcements[:0]
}

// mayDelayOutbox reports whether p's outbox has only announcements, which can wait for the next request while the node has a backlog.
func (r *Round) mayDelayOutbox(p *peer) bool {
	m := &p.outbox
	hasOnlyAnnouncements := !m.IsHello && !m.IsReply && m.Interest|m.FirstCopies == 0 && len(m.Requests)+len(m.Rejections)+p.unreportedCount == 0
	return hasOnlyAnnouncements && len(r.downloads.queue) >= backlogUpdateCount && r.downloads.backlog != priorityNone && r.lastStep < p.sentAt+r.timing.TransferPoll()
}

func (r *Round) sendOutbox(p *peer) {
	if p.outbox.Round = r.Round; p.outbox.IsHello || p.outbox.IsReply {
		p.outbox.TransferMilliseconds = uint64(r.machine.ownTransferTime.Milliseconds())
	}
	p.outbox.ReceivedCount = uint64(machine.Take(&p.unreportedCount))
	if data := p.outbox.Encode(); data != nil {
		r.ready.Send(p.id, machine.ChannelPayloadControl, data)
		p.sentAt = r.lastStep
		p.outbox = Message{Announcements: p.outbox.Announcements[:0], Requests: p.outbox.Requests[:0]}
	}
}
