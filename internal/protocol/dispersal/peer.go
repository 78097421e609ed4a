package dispersal

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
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
	// sentCount and deliveredCount count the chunks sent to the peer, and the requested ones that it delivered.
	sentCount, deliveredCount int
	// lostCount is the part of sentCount that was own chunks which no neighbour had acknowledged when their link closed.
	lostCount int
	// confirmedCount is the number of received chunks that it has reported during the own upload.
	confirmedCount int
	// hasFailed says that it left first copies of the own payload unacknowledged in the last attempt, and hasEverFailed in any.
	hasFailed, hasEverFailed bool
	// firstAssigned is what it had been assigned when the upload was first complete.
	firstAssigned update.ChunkSet
	// isSlowReceiver and isSuspect are the results of markSlowReceivers.
	isSlowReceiver, isSuspect bool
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
	// firstCopies are the FirstCopies of the peer, and assigned those that it was sent. offered holds the chunks of the own
	// payload that it may request.
	firstCopies, assigned, offered update.ChunkSet
	// sentOwn holds the chunks of the own payload that it was sent. The chunks in flight are lost when the link closes.
	sentOwn  update.ChunkSet
	ownCount int
	// A slow upload of the peer's own payload does not hold up the requests for what it relays.
	asLab, asHolder source
	// deferred holds the requests that wait for spare upload capacity.
	deferred []update.SegmentID
	// blockedSince is when the sendWindow first held back one of the deferred requests.
	blockedSince machine.Deadline
	// confirmsChunks says that both ends are full nodes, and that the peer sends Message.ReceivedCount also without requests.
	confirmsChunks bool
	// linkSentCount counts the chunks sent to such a peer, and linkConfirmedCount those that it has reported.
	linkSentCount, linkConfirmedCount int
	// unreportedCount is the next Message.ReceivedCount.
	unreportedCount int
	// activeAt is when the link opened or a chunk last moved.
	activeAt time.Duration
	// lastMessageAt is when its last message arrived, and sentAt the step of the last message to it.
	lastMessageAt, sentAt time.Duration
	outbox                Message
}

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
		r.peersByID[id] = &peer{id: id, isFull: r.Config.IsFull(id)}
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
		if r.publisher.isUploading() {
			p.lostCount += (p.sentOwn &^ r.publisher.publication.acknowledged).Count() * r.Geometry.SegmentsPerChunk
		}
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
	r.downloads.meter.lastInputAt, p.lastMessageAt = now, now
	isHandshake := message.IsHello || message.IsReply
	if isHandshake {
		r.ready.Charges = append(r.ready.Charges, machine.Charge{Peer: p.id, Cost: handshakeCost})
	}
	if err := r.deliveries.receiveProgress(p, message.Progress); err != nil {
		return err
	}
	if message.IsHello {
		r.downloads.cancelRequests(p)
		clear(p.available)
		p.deferred = nil
		p.outbox.IsReply, p.outbox.Interest = true, r.downloads.interest
	}
	if isHandshake {
		wasOpen := p.isOpen
		p.isOpen, p.interest, p.activeAt = true, 0, now
		if !wasOpen {
			p.confirmsChunks = message.ConfirmsChunks && p.isFull && r.isFull()
		}
		if !wasOpen && r.publisher.isUploading() && slices.Contains(r.machine.base, p.id) {
			r.publisher.reassignUnsentChunks()
		}
		p.outbox.FirstCopies, p.outbox.Announcements = p.assigned, nil
		r.advisor.receiveTransferTime(p, message.TransferMilliseconds)
		r.sendClosing(p)
	}
	if added := message.Interest &^ p.interest; added != 0 || isHandshake {
		p.interest |= added
		r.announceStored(p, added)
	}
	p.linkConfirmedCount += int(min(message.ReceivedCount, uint64(p.countUnconfirmedChunks())))
	if r.publisher.isUploading() {
		p.confirmedCount += int(min(message.ReceivedCount, uint64(p.sentCount-p.confirmedCount)))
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
	r.scheduleStep(now)
	return errors.Join(r.uploads.serveRequests(now, p, message.Requests), r.receiveClosing(now, p, message))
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
	if count := max(message.Requests.Count(), message.Rejections.Count()); count > maxPendingChunks {
		return fmt.Errorf("%d requests or rejections, expected at most %d", count, maxPendingChunks)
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
			if r.publisher.publication.wasComplete {
				p.offered |= indexes
			}
			chunks = p.offered & (indexes | p.assigned)
		}
		p.outbox.Announcements.Add(genesis.Participant(index), chunks)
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
				p.outbox.Announcements.Add(participant, 1<<index&p.interest&^p.available[participant])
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
	hasOnlyAnnouncements := !m.IsHello && !m.IsReply && m.Interest|m.FirstCopies == 0 && len(m.Requests)+len(m.Rejections) == 0
	return hasOnlyAnnouncements && len(r.downloads.queue) >= backlogUpdateCount && r.downloads.backlog != priorityNone && r.lastStep < p.sentAt+r.timing.TransferPoll()
}

func (r *Round) sendOutbox(p *peer) {
	if p.outbox.Round = r.Round; p.outbox.IsHello || p.outbox.IsReply {
		p.outbox.TransferMilliseconds = uint64(r.machine.ownTransferTime.Milliseconds())
		p.outbox.ConfirmsChunks = p.isFull && r.isFull()
	} else if len(p.outbox.Requests) > 0 || p.confirmsChunks {
		p.outbox.ReceivedCount = uint64(machine.Take(&p.unreportedCount))
	}
	if data := p.outbox.Encode(); data != nil {
		r.ready.Send(p.id, machine.ChannelPayloadControl, data)
		p.sentAt = r.lastStep
		p.outbox = Message{Announcements: p.outbox.Announcements[:0], Requests: p.outbox.Requests[:0]}
	}
}
