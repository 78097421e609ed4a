package dispersal

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/jinhollow/jinhollow/internal/protocol/machine"
	"github.com/jinhollow/jinhollow/internal/update"
)

const maxAttemptDoublings = 2

// An attempt with fewer than smallChunkCount chunks reaches too few neighbours to show which ones are frozen.
const smallChunkCount = 8

// publisher is the lab's side of a Round, on full and light nodes alike. It knows nothing of the holder's downloads.
type publisher struct {
	*roundState

	// publication is nil until Release.
	publication *publication
	// isUplinkFast says that the neighbours have confirmed chunks at fastUplinkMbit, or minNominalShare of the link rate, during the own upload.
	isUplinkFast bool
}

// publication is the upload of the own payload. In each attempt the lab assigns every unacknowledged chunk to one
// neighbour as a first copy. It offers further copies only of acknowledged chunks, and from the second attempt on.
type publication struct {
	key        Key
	releasedAt time.Duration
	// acknowledged chunks are announced by a neighbour. acknowledgedBefore were so when the attempt began.
	acknowledged, acknowledgedBefore update.ChunkSet
	attemptCount                     int
	wasComplete                      bool
	// unclaimed chunks are offered to all neighbours, and sent only to the first that requests them.
	unclaimed update.ChunkSet
	// attemptAt is when the attempt began, and activeAt when a chunk was last requested or acknowledged.
	attemptAt, activeAt time.Duration
	// attemptEnd is set once half of the attempt's receivers are done.
	attemptEnd machine.Deadline
	// nextReadBack is when the lab connects to one more full node, in case all its neighbours announce its chunks without serving
	// them.
	nextReadBack time.Duration
	meter        uploadMeter
	// expectedMbit is the rate of the previous upload, or a cautious one. previousMbit is that rate, or the slowest supported one.
	expectedMbit, previousMbit float64
	// observedMbit is the highest mean rate of the acknowledgements of this upload, which is a lower bound of the uplink's rate.
	observedMbit float64
}

// Release distributes the own payload, which is stored, and reveals its key once the round is closed.
// Only the first payload counts (journal/source-selection.md). A further call says that its damaged chunks are stored again.
func (r *Round) Release(now time.Duration, key Key) {
	if r.publisher.publication != nil && r.entries[r.Self].id == key.ID {
		r.announceRepairedChunks(now)
	}
	r.startPublication(now, key, r.Geometry.GetAllChunks())
}

// Resume is Release for a payload of an earlier process, of which the node has only the chunks in RoundOptions.Stored.
func (r *Round) Resume(now time.Duration, key Key) { r.startPublication(now, key, 0) }

func (r *Round) startPublication(now time.Duration, key Key, newChunks update.ChunkSet) {
	e := &r.entries[r.Self]
	if r.publisher.publication != nil || (e.state != stateUnknown && e.id != key.ID) {
		return
	}
	r.selectPayload(key.ID)
	meter := uploadMeter{isResumed: newChunks&^e.stored == 0}
	e.stored |= newChunks
	// Holders request nothing before the header has reached them.
	r.publisher.publication = &publication{
		key: key, meter: meter, releasedAt: now, attemptAt: now, activeAt: now + r.timing.Feedback(), nextReadBack: now + r.timing.ChunkTimeout(),
		expectedMbit: r.advisor.getExpectedUplinkMbit(r.machine.measurements),
		previousMbit: cmp.Or(r.machine.measurements.UplinkMbit, r.getSlowestUplinkMbit()),
	}
	r.machine.measurements.EarlierUplinkMbit = r.machine.measurements.getReliableUplinkMbit()
	r.publisher.assignFirstCopies()
	r.publisher.offerFurtherCopies(now)
	r.revealKey()
	r.scheduleStep(now)
}

// announceRepairedChunks repeats the offers of the own chunks that were absent or damaged, whose requests were rejected.
func (r *Round) announceRepairedChunks(now time.Duration) {
	e := &r.entries[r.Self]
	repaired := r.Geometry.GetAllChunks() &^ e.stored
	if repaired == 0 {
		return
	}
	e.stored |= repaired
	for _, p := range r.fullPeers {
		p.sentOwn &^= repaired
		p.outbox.Announcements.Add(r.Self, repaired&p.offered)
	}
	r.scheduleStep(now)
}

// MarkDecided ends the search for receivers of the own payload, which the node still serves.
func (r *Round) MarkDecided() {
	if r.publisher.publication != nil && !r.isDecided {
		r.publisher.countLastAcknowledgements()
		r.publisher.finishUploadMeasurement()
	}
	if !r.isDecided {
	}
	r.isDecided = true
	r.advisor.saveMeasurements()
}

// countLastAcknowledgements advances a running upload to the last message, if that arrived after the last poll.
func (pub *publisher) countLastAcknowledgements() {
	var lastMessageAt time.Duration
	for _, p := range pub.fullPeers {
		lastMessageAt = max(lastMessageAt, p.lastMessageAt)
	}
	if measuredAt, isBusy := pub.publication.meter.busySince.Get(); isBusy && !pub.publication.wasComplete && lastMessageAt >= measuredAt {
		pub.advancePublication(lastMessageAt)
	}
}

func (pub *publisher) isUploading() bool {
	return pub.publication != nil && pub.publication.acknowledged != pub.Geometry.GetAllChunks() && !pub.isDecided
}

// offerChunks lets p request chunks of the own payload. A full node's neighbours have said which ones they need.
func (pub *publisher) offerChunks(p *peer, chunks update.ChunkSet) {
	if pub.isFull() {
		chunks &= p.interest | p.assigned
	}
	p.outbox.Announcements.Add(pub.Self, chunks&^p.offered&^*pub.getAvailable(p, pub.Self))
	p.offered |= chunks
}

// advancePublication ends an attempt when the upload stalls, or when most receivers are done and the rest take much longer.
func (pub *publisher) advancePublication(now time.Duration) {
	own := pub.publication
	if own == nil {
		return
	}
	var acknowledged, sent update.ChunkSet
	receiverCount, doneCount := 0, 0
	// What only a suspect receiver stores may never reach the holders, and goes to another neighbour if there is one.
	hasOtherReceiver := slices.ContainsFunc(pub.fullPeers, func(p *peer) bool { return p.isOpen && !p.isSuspect })
	for _, p := range pub.fullPeers {
		if !p.isSuspect || !hasOtherReceiver {
			acknowledged |= *pub.getAvailable(p, pub.Self)
		}
	}
	for _, p := range pub.fullPeers {
		if p.assigned&^own.acknowledgedBefore != 0 && !p.hasFailed {
			receiverCount, sent = receiverCount+1, sent|p.sentOwn
			if p.assigned&^acknowledged == 0 {
				doneCount++
			}
		}
	}
	isComplete, idleTimeout := acknowledged == pub.Geometry.GetAllChunks(), pub.timing.ChunkTimeout()/2
	// Each attempt adds load to receivers that may be overloaded, so the timeout doubles until three quarters of the chunks are
	// acknowledged.
	attemptTimeout := idleTimeout
	if 4*own.acknowledgedBefore.Count() < 3*pub.Geometry.ChunkCount {
		attemptTimeout <<= min(own.attemptCount, maxAttemptDoublings)
	}
	if acknowledged&^own.acknowledged != 0 {
		own.activeAt = now
	}
	own.acknowledged = acknowledged
	// The minimum interval keeps the burst of a traffic shaper from counting as the rate.
	bitCount := (sent & acknowledged).Count() * pub.Geometry.ChunkBytes * 8
	own.observedMbit = max(own.observedMbit, float64(bitCount)/float64(max(now-own.releasedAt, idleTimeout).Microseconds()))
	wasCongested := pub.isUplinkCongested()
	pub.measureForwarding(now)
	if pub.measureUpload(now); wasCongested && !pub.isUplinkCongested() {
		pub.returnDeferredRequests()
	}
	if isComplete && !own.wasComplete {
		for _, p := range pub.fullPeers {
			p.firstAssigned = p.assigned
		}
	}
	// Before the upload is complete, resent chunks may be due to the own uplink and not to their receivers.
	if own.wasComplete = own.wasComplete || isComplete; own.wasComplete {
		pub.markSlowReceivers()
	}
	if 2*doneCount >= max(receiverCount, 1) {
		own.attemptEnd.Arm(now + max(attemptTimeout, (now-own.attemptAt)/2))
	}
	// Chunks that are still queued on a slow uplink are not sent again. That wait is bounded, because silent receivers
	// lower the measured rate by the time for which the lab waits for them.
	queuedCount := (sent &^ acknowledged).Count()
	queueTime := min(getTransferTime(queuedCount*pub.Geometry.ChunkBytes, own.expectedMbit), pub.timing.MaxAcknowledgementGap())
	queueTime = max(queueTime, pub.getSlowestUploadTime(queuedCount))
	// The lead of a supported uplink leaves no time for that wait. If a receiver is done, a light node's uplink works, and delivers
	// the next message of any other receiver within gapTime. See journal/bugs/bug-all-first-receivers-stall.md.
	if !pub.isFull() && doneCount > 0 && own.expectedMbit >= pub.getSlowestUplinkMbit() {
		gapTime := pub.getSlowestUploadTime(2 * pub.countParallelChunks(receiverCount-doneCount))
		queueTime = min(queueTime, max(gapTime, pub.timing.ChunkTimeout()))
	}
	isStalled := now >= own.activeAt+attemptTimeout+queueTime
	if !isComplete && (isStalled || own.attemptEnd.IsDue(now)) {
		for _, p := range pub.fullPeers {
			p.hasFailed = p.assigned&^acknowledged != 0
			p.hasEverFailed = p.hasEverFailed || p.hasFailed
		}
		if pub.Geometry.ChunkCount < smallChunkCount {
			own.unclaimed = pub.Geometry.GetAllChunks() &^ sent
		}
		own.attemptCount++
		own.attemptAt, own.activeAt, own.acknowledgedBefore = now, now, acknowledged
		own.attemptEnd.Clear()
	}
	pub.assignFirstCopies()
	pub.offerFurtherCopies(now)
}

// offerFurtherCopies lets all neighbours request the chunks that no longer compete with first copies for the uplink.
func (pub *publisher) offerFurtherCopies(now time.Duration) {
	own, chunks := pub.publication, pub.publication.acknowledgedBefore
	if pub.isUplinkCongested() {
		chunks = 0
	}
	if pub.isDecided || (now >= own.activeAt+pub.timing.ChunkTimeout()/2 && (own.wasComplete || pub.hasTimeForAllCopies(now))) {
		chunks = pub.Geometry.GetAllChunks()
	}
	// The last eighth goes to all neighbours. Otherwise each faulty receiver of those chunks could cost one more attempt.
	if unacknowledged := pub.Geometry.GetAllChunks() &^ own.acknowledged; own.attemptCount > 0 && 8*unacknowledged.Count() <= pub.Geometry.ChunkCount {
		chunks |= unacknowledged
	}
	own.unclaimed &^= chunks | own.acknowledged
	for _, p := range pub.fullPeers {
		pub.offerChunks(p, chunks|own.unclaimed)
	}
}

// hasTimeForAllCopies reports whether the round has closed so early that a full node can send its payload to every full neighbour
// before the deadline, at observedMbit. A slow uplink has gaps without being stalled. See journal/bugs/bug-stalled-upload-holds-early-round.md.
func (pub *publisher) hasTimeForAllCopies(now time.Duration) bool {
	if !pub.isFull() || pub.publication.observedMbit < pub.getSlowestUplinkMbit()/2 {
		return false
	}
	uploadTime := getTransferTime(len(pub.fullPeers)*pub.Geometry.ChunkCount*pub.Geometry.ChunkBytes, pub.publication.observedMbit)
	graceEnd, isClosed := pub.Consensus.GetGraceEnd()
	return isClosed && now+uploadTime < graceEnd-pub.timing.Grace()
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
