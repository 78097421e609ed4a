package dispersal

import (
	"fmt"
	"slices"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/internal/protocol/machine"
	"github.com/jinhollow/jinhollow/internal/update"
)

// publisher is the lab's side of a Round, on full and light nodes alike. It knows nothing of the holder's downloads.
type publisher struct {
	*roundState
	// publication is nil until Release.
	publication *publication
}

type uploadState uint8

const (
	// While the upload is running, each chunk is sent to one neighbour at a time.
	uploadRunning uploadState = iota
	// The upload is complete once every chunk has been acknowledged. Neighbours then fetch what they find nowhere else.
	uploadComplete
)

// publication is the upload of the own payload. In each attempt the lab assigns every unacknowledged chunk to one
// neighbour as a first copy (journal/upload-window.md).
type publication struct {
	key        Key
	state      uploadState
	releasedAt time.Duration
	// acknowledged chunks are announced by a neighbour.
	acknowledged update.ChunkSet
	// reserved chunks are those of reserveChunk.
	reserved     update.ChunkSet
	attemptCount int
	// activeAt is when a first copy was last requested, under way or acknowledged.
	activeAt time.Duration
	// attemptEnd is set once half of the receivers are done, and is set anew when sentCount reaches expectedCount.
	attemptEnd machine.Deadline
	// sentCount counts the segments of first copies.
	sentCount, expectedCount int
	// nextReadBack is when the lab connects to one more full node, in case all its neighbours announce its chunks without serving
	// them.
	nextReadBack time.Duration
	timer        uploadTimer
}

// Release distributes the own payload, which is stored, and reveals its key once the round is closed.
// Only the first payload counts (journal/source-selection.md). A further call says that its damaged chunks are stored again.
func (r *Round) Release(now time.Duration, key Key) {
	isStored := r.Stored[key.ID] == r.Geometry.GetAllChunks()
	if r.Resume(now, key); r.entries[r.Self].id == key.ID {
		own := r.publisher.publication
		// The chunks of an earlier process may be acknowledged at once, which says nothing about the uplink.
		own.timer.isEnabled = own.timer.isEnabled || own.releasedAt == now && !isStored
		r.entries[r.Self].stored = r.Geometry.GetAllChunks()
		r.publisher.assignFirstCopies()
		r.scheduleStep(now)
	}
}

// Resume is Release for a payload of an earlier process, of which the node has only the chunks in RoundOptions.Stored.
func (r *Round) Resume(now time.Duration, key Key) {
	if e := &r.entries[r.Self]; r.publisher.publication != nil || (e.state != stateUnknown && e.id != key.ID) {
		return
	}
	r.selectPayload(key.ID)
	// Holders request nothing before the header has reached them.
	r.publisher.publication = &publication{
		key: key, releasedAt: now, activeAt: now + r.timing.Feedback(), nextReadBack: now + r.timing.ChunkTimeout(),
		timer: uploadTimer{lastPoll: now},
	}
	r.publisher.assignFirstCopies()
	r.revealKey()
	r.scheduleStep(now)
}

// MarkDecided ends the search for receivers of the own payload, which the node still serves.
func (r *Round) MarkDecided(now time.Duration, table certificate.Table) {
	if r.isDecided {
		return
	}
	if r.publisher.publication != nil {
		r.publisher.readAcknowledgements(now)
		r.advisor.recordUpload(r.publisher.publication)
		// Whatever the cause was, an earlier publish may avoid it.
		if outcome := table[r.Self].Kind; outcome == certificate.Missing || outcome == certificate.Rejected {
			r.machine.measurements.addLead(2 * r.GetPublishLead())
		}
	}
	r.isDecided = true
	r.advisor.saveMeasurements()
}

func (pub *publisher) isUploading() bool {
	return pub.publication != nil && pub.publication.acknowledged != pub.Geometry.GetAllChunks() && !pub.isDecided
}

// offerChunks lets p request chunks of the own payload. A full node's neighbours have said which ones they need.
func (pub *publisher) offerChunks(p *peer, chunks update.ChunkSet) {
	if chunks &= pub.entries[pub.Self].stored; pub.isFull() {
		chunks &= p.interest | p.assigned
	}
	p.outbox.Announcements.Add(pub.Self, chunks&^p.offered&^*pub.getAvailable(p, pub.Self))
	p.offered |= chunks
}

// readAcknowledgements finds the chunks that the connected receivers have announced.
func (pub *publisher) readAcknowledgements(now time.Duration) {
	own := pub.publication
	if own == nil {
		return
	}
	var acknowledged, claimed update.ChunkSet
	hasTrustedReceiver := slices.ContainsFunc(pub.fullPeers, func(p *peer) bool { return p.isOpen && p.receiverState < receiverSuspect })
	for _, p := range pub.fullPeers {
		if claimed |= p.claimed; p.receiverState < receiverSuspect || !hasTrustedReceiver {
			acknowledged |= *pub.getAvailable(p, pub.Self)
		}
	}
	own.timer.advance(now, own.state == uploadRunning && claimed&^own.acknowledged != 0, pub.confirmedAt)
	if acknowledged&^own.acknowledged != 0 {
		own.activeAt = now
	}
	if own.acknowledged = acknowledged; acknowledged == pub.Geometry.GetAllChunks() {
		own.state = uploadComplete
	}
}

// advancePublication takes the chunks of receivers that have failed to others.
func (pub *publisher) advancePublication(now time.Duration) {
	own := pub.publication
	if own == nil {
		return
	}
	if pub.readAcknowledgements(now); slices.ContainsFunc(pub.fullPeers, pub.isReceiving) {
		own.activeAt = now
	}
	if pub.isUploading() {
		pub.replaceReceivers(now)
	}
	// Before the upload is complete, resent chunks may be due to the own uplink and not to their receivers.
	if own.state == uploadComplete {
		pub.markSlowReceivers()
	}
	pub.assignFirstCopies()
	// Further copies wait until the receivers have announced the first ones to the other holders.
	if pub.isDecided || now >= own.activeAt+pub.timing.ChunkTimeout()/2 && (own.state == uploadComplete || own.attemptCount > 0) {
		acknowledged := own.acknowledged
		if pub.isDecided || own.state == uploadComplete {
			acknowledged = pub.Geometry.GetAllChunks()
		}
		skipsDistrusted := pub.mustSaveUplink()
		for _, p := range pub.fullPeers {
			if skipsDistrusted && pub.isDistrusted(p) {
				continue
			}
			if pub.offerChunks(p, acknowledged&^own.reserved); pub.isIdle(now, p) {
				pub.offerChunks(p, acknowledged)
			}
		}
	}
}

// mustSaveUplink reports whether a light node offers distrusted neighbours no further copies, which they would not pass on. A fast
// uplink serves them too, because correct holders with slow uplinks are also reported (journal/bugs/bug-slow-lab-sends-needless-copies.md).
func (pub *publisher) mustSaveUplink() bool {
	copyTime := pub.getSegmentTime() * time.Duration(pub.Geometry.SegmentCount)
	return !pub.isFull() && pub.needsCorrectReporter() && copyTime > pub.timing.MaxHoldTime() &&
		slices.ContainsFunc(pub.fullPeers, func(p *peer) bool { return p.isOpen && !p.flight.isStalled && !pub.isDistrusted(p) })
}

// isReceiving reports whether first copies for p are under way, or wait for the send window.
func (pub *publisher) isReceiving(p *peer) bool {
	isServed := len(p.flight.sentAt)+len(p.queues[classFirstCopy])+len(p.queues[classOwnCopy]) > 0
	return isServed && !p.flight.isStalled && p.assigned&(p.claimed|p.sentOwn)&^pub.publication.acknowledged != 0
}

// replaceReceivers starts a new attempt without the receivers that are stalled. The others that owe chunks fail too if the
// upload is idle, or if most receivers are done and the rest take much longer.
func (pub *publisher) replaceReceivers(now time.Duration) {
	own, doneCount, owingCount := pub.publication, 0, 0
	for _, p := range pub.fullPeers {
		if p.assigned&^own.acknowledged != 0 {
			owingCount++
		} else if p.assigned != 0 {
			doneCount++
		}
	}
	segmentTime := pub.getSegmentTime()
	// Another receiver starts a chunk again, so a large one is worth a longer wait.
	chunkTime := segmentTime * time.Duration(pub.Geometry.SegmentsPerChunk-1)
	timeout := min(pub.timing.ChunkTimeout()/2<<min(own.attemptCount, 1)+chunkTime, max(pub.timing.StragglerTimeout()/2, pub.timing.ChunkTimeout()))
	// Receivers that take half of the uplink are not slow, unless they request the same segments again and again.
	if own.sentCount >= own.expectedCount && own.sentCount < 2*pub.Geometry.SegmentCount {
		own.attemptEnd.Clear()
	}
	if delay := max(timeout, (now-own.releasedAt)/2); doneCount >= max(owingCount, 1) && !own.attemptEnd.IsSet() {
		own.attemptEnd, own.expectedCount = machine.At(now+delay), own.sentCount+1+int(delay/(2*segmentTime))
	}
	isOver := now >= own.activeAt+timeout || own.attemptEnd.IsDue(now)
	hasFailure := isOver
	for _, p := range pub.fullPeers {
		if p.assigned&^own.acknowledged != 0 && (isOver || p.flight.isStalled) {
			if p.assigned&p.claimed&^own.acknowledged != 0 {
				p.receiverState = max(p.receiverState, receiverUnreliable)
			}
			p.assigned, p.failureCount, hasFailure = p.assigned&own.acknowledged, p.failureCount+1, true
		}
	}
	if hasFailure {
		own.attemptCount, own.activeAt = own.attemptCount+1, now
		own.attemptEnd.Clear()
	}
}

func (r *Round) markClosed(now time.Duration) {
	r.closedAt = machine.At(now)
	r.revealKey()
	r.scheduleStep(now)
}

// revealKey is called on closing and on the release, in either order.
func (r *Round) revealKey() {
	if !r.closedAt.IsSet() {
		return
	}
	r.GossipOwnKey()
	for _, p := range r.peers {
		r.sendClosing(p)
	}
}

// GossipOwnKey reveals the key of a full node's released payload. The caller has a quorum's signed deadline events.
func (r *Round) GossipOwnKey() {
	if r.isFull() && r.publisher.publication != nil {
		r.ready.Reveals = append(r.ready.Reveals, r.publisher.publication.key)
	}
}

// sendClosing sends a light node the closing proof, or a full node the reveal of a light node.
func (r *Round) sendClosing(p *peer) {
	switch {
	case !r.closedAt.IsSet() || !p.isOpen:
		return
	case !p.isFull:
		p.outbox.ClosingProof = r.Consensus.GetClosingProof()
	case !r.isFull() && r.publisher.publication != nil:
		p.outbox.Reveal = r.publisher.publication.key.Reveal[:]
	}
	r.sendOutbox(p)
}

func (r *Round) receiveClosing(now time.Duration, p *peer, message *Message) error {
	if len(message.Reveal) > 0 && r.isFull() && !p.hasSentReveal {
		p.hasSentReveal = true
		reveal := update.Reveal(message.Reveal)
		hash := reveal.ComputePayloadHash(update.Origin{NetworkID: r.Config.NetworkID, Round: r.Round, Participant: p.id})
		r.ready.Reveals = append(r.ready.Reveals, Key{update.ID{Participant: p.id, PayloadHash: hash}, reveal})
	}
	if len(message.ClosingProof) == 0 || r.isFull() || r.closedAt.IsSet() || p.hasSentProof {
		return nil
	}
	p.hasSentProof = true
	if err := r.VerifyClosingProof(message.ClosingProof); err != nil {
		return fmt.Errorf("closing proof of round %d: %w", r.Round, err)
	}
	r.ready.Closed = true
	r.markClosed(now)
	return nil
}
