package dispersal

import (
	"fmt"
	"slices"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/lattice"
	"github.com/jinhollow/jinhollow/internal/update"
)

// A lab avoids a slow receiver for minAvoidedRounds to twice that. The random span keeps labs from trying it again together.
const minAvoidedRounds = 8

// receiverState is what a lab has concluded about a neighbour in this round. It only rises.
type receiverState uint8

const (
	receiverTrusted receiverState = iota
	// An unreliable receiver has failed after it had requested first copies, and is offered only its own.
	receiverUnreliable
	// What only a suspect receiver stores may never reach the holders, and goes to another neighbour if there is one.
	receiverSuspect
	// A slow receiver is suspect, and is avoided in later rounds.
	receiverSlow
)

// assignFirstCopies gives each unassigned chunk to the least loaded holder, or else to the neighbour that ranks best.
// Neighbours that are distrusted, avoided or have failed rank last, and so, after a failed attempt, do those that may be frozen.
func (pub *publisher) assignFirstCopies() {
	own := pub.publication
	unassigned := pub.entries[pub.Self].stored &^ own.acknowledged
	var candidates []*peer
	for _, p := range pub.fullPeers {
		if p.isOpen && !p.flight.isStalled && p.receiverState < receiverSuspect {
			candidates, unassigned = append(candidates, p), unassigned&^p.assigned
		}
	}
	for index := range unassigned.All() {
		var best *peer
		var bestCost float64
		for _, p := range candidates {
			creator, _ := pub.Config.CreatorIndex(p.id)
			rank := max(pub.Layout.GetRank(index/pub.Geometry.ChunksPerPiece, creator)+1, pub.Layout.GetReplicationFactor())
			if own.attemptCount == 0 && pub.machine.isAvoided(p.id) || own.attemptCount > 0 && p.lastMessageAt < own.releasedAt {
				rank += pub.Layout.GetNodeCount()
			}
			if pub.isDistrusted(p) {
				rank += 2 * pub.Layout.GetNodeCount()
			}
			// A fast holder passes its first copies on sooner, and serves most other holders if it has the chunks first.
			load := float64(p.assigned.Count()+1) / pub.Config.CapacityMbit(p.id)
			if cost := float64(rank+p.failureCount*pub.Layout.GetNodeCount()) + load/(load+1); best == nil || cost < bestCost {
				best, bestCost = p, cost
			}
		}
		if best == nil {
			return
		}
		best.assigned |= 1 << index
		best.outbox.FirstCopies |= 1 << index
		// After a failure any holder may claim the chunk. Otherwise each silent neighbour could cost one more attempt.
		for _, p := range candidates {
			if own.attemptCount > 0 && p.receiverState == receiverTrusted && !pub.isDistrusted(p) {
				pub.offerChunks(p, 1<<index)
			}
		}
	}
	for _, p := range candidates {
		if pub.offerChunks(p, p.assigned&^own.acknowledged); own.attemptCount == 0 {
			p.plannedCount = p.assigned.Count()
		}
	}
}

// reassignUnclaimedChunks gives opened, which has just opened the round, its share. Otherwise the first one to open it
// keeps all chunks (journal/fetch-rule.md).
func (pub *publisher) reassignUnclaimedChunks(opened *peer) {
	if !pub.isUploading() || !slices.Contains(pub.machine.base, opened.id) && !(pub.needsMoreReceivers() && slices.Contains(pub.machine.temporary, opened.id)) {
		return
	}
	for _, p := range pub.fullPeers {
		if pub.isDisputed() {
			pub.withdrawFirstCopies(p, ^p.sentOwn)
		} else if pub.publication.attemptCount == 0 {
			// After a restart the neighbours open one by one, and each would relay all that it was ever assigned.
			pub.withdrawFirstCopies(p, ^p.claimed)
		}
		p.assigned &= p.claimed
	}
	pub.assignFirstCopies()
}

// isDisputed reports whether a neighbour of a light node has reported another one as a failed holder. One of the two may be faulty, and
// further receivers lower its share of the upload.
func (pub *publisher) isDisputed() bool {
	return !pub.isFull() && slices.ContainsFunc(pub.fullPeers, func(p *peer) bool { return pub.reportCounts[p.id] > 0 })
}

func (pub *publisher) needsMoreReceivers() bool {
	return pub.isUploading() && (pub.publication.attemptCount > 0 || pub.isDisputed())
}

// claimChunk reports whether a request of receiver is for a first copy. The chunk is then assigned to receiver, and the other offers of it are
// withdrawn. So a chunk goes to one neighbour at a time, to however many it is offered.
func (pub *publisher) claimChunk(now time.Duration, receiver *peer, index int) bool {
	own, chunk := pub.publication, update.ChunkSet(1)<<index
	if own == nil || own.state != uploadRunning || receiver.flight.isStalled || receiver.offered&chunk&^own.acknowledged == 0 {
		return false
	}
	if own.activeAt = now; receiver.claimed&receiver.assigned&chunk == 0 {
		for _, p := range pub.fullPeers {
			if p != receiver {
				pub.rejectChunks(p, pub.Self, p.offered&chunk)
				p.assigned, p.claimed = p.assigned&^chunk, p.claimed&^chunk
			}
		}
		receiver.assigned, receiver.claimed = receiver.assigned|chunk, receiver.claimed|chunk
	}
	return true
}

// markSlowReceivers finds the receivers of whose first copies the lab sent at least half to another node as well, and twice
// the share of the median receiver. They download or forward too slowly, for whatever reason (journal/source-selection.md).
func (pub *publisher) markSlowReceivers() {
	var sent, resent update.ChunkSet
	for _, p := range pub.fullPeers {
		sent, resent = sent|p.sentOwn, resent|sent&p.sentOwn
	}
	getShare := func(p *peer) float64 {
		return max(1-float64((p.sentOwn&^resent).Count())/float64(max(p.plannedCount, 1)), 0)
	}
	var shares []float64
	for _, p := range pub.fullPeers {
		if p.plannedCount > 0 {
			shares = append(shares, getShare(p))
		}
	}
	if slices.Sort(shares); len(shares) == 0 {
		return
	}
	median := shares[(len(shares)-1)/2]
	for _, p := range pub.fullPeers {
		switch {
		case p.plannedCount > 0 && getShare(p) >= max(0.5, 2*median):
			p.receiverState = receiverSlow
		// One faulty neighbour can raise all shares, so that case has no effect beyond a further upload in this round.
		case median >= 0.5 && (p.plannedCount > 0 || slices.Contains(pub.machine.base, p.id)):
			p.receiverState = max(p.receiverState, receiverSuspect)
		}
	}
}

func (pub *publisher) avoidSlowReceivers() {
	for _, p := range pub.fullPeers {
		if p.receiverState == receiverSlow || !pub.isFull() && pub.isDistrusted(p) {
			pub.machine.avoidedUntil[p.id] = pub.Round + minAvoidedRounds + pub.machine.random.Uint64N(minAvoidedRounds)
		}
	}
}

func (m *Machine) isAvoided(id genesis.Participant) bool { return m.avoidedUntil[id] != 0 }

// IsSlowPeer reports whether a full node has recently delayed the own payload, or now delays the node's downloads.
func (m *Machine) IsSlowPeer(id genesis.Participant) bool {
	if m.round == nil {
		return false
	}
	p := m.round.findPeer(id)
	return m.isAvoided(id) || (p != nil && (p.receiverState == receiverSlow || p.asHolder.state == sourceFailed))
}

// receiveFailedHolders takes a Message.FailedHolders, and moves the unsent first copies of the receivers that it makes distrusted.
func (pub *publisher) receiveFailedHolders(reporter *peer, bitmap []byte) error {
	if len(bitmap) == 0 {
		return nil
	}
	failed := lattice.NewBits(len(pub.entries))
	if !reporter.isFull || !failed.ParseBitmap(bitmap, len(pub.entries)) {
		return fmt.Errorf("bitmap of failed holders with %d bytes is invalid for %d members, or from a light node", len(bitmap), len(pub.entries))
	}
	for slot := range failed.Without(reporter.reportedHolders).All() {
		reporter.reportedHolders.Add(slot)
		pub.reportCounts[slot]++
		if p := pub.findPeer(genesis.Participant(slot)); p != nil && pub.isUploading() && pub.isDistrusted(p) {
			pub.withdrawFirstCopies(p, ^p.sentOwn)
		}
	}
	return nil
}

// isDistrusted reports whether f+1 nodes, or over two thirds of the node's possible neighbours, have reported p as a failed holder. With a lower
// threshold, false reports would direct the upload to the faulty nodes (journal/withholding-receivers.md).
func (r *roundState) isDistrusted(p *peer) bool {
	return r.reportCounts[p.id] > r.getReportThreshold()
}

func (r *roundState) getReportThreshold() int {
	return min(r.Config.FaultBound(), (len(r.machine.base)+maxTemporaryNeighbors)*2/3)
}

// needsCorrectReporter reports whether faulty nodes alone can make no holder distrusted.
func (r *roundState) needsCorrectReporter() bool {
	return r.getReportThreshold() == r.Config.FaultBound()
}

// withdrawFirstCopies ends the assignment to p of those of chunks that are unacknowledged.
func (pub *publisher) withdrawFirstCopies(p *peer, chunks update.ChunkSet) {
	chunks &= p.assigned &^ pub.publication.acknowledged
	pub.rejectChunks(p, pub.Self, p.offered&chunks)
	p.assigned, p.claimed = p.assigned&^chunks, p.claimed&^chunks
}

// reserveChunk runs when a light node sends receiver a further copy of chunk. All holders request a chunk that its first receiver
// withholds, and they can get it from receiver, so their offers are withdrawn. An idle neighbour keeps or regains its offers, because
// receiver may withhold the chunk too.
func (pub *publisher) reserveChunk(now time.Duration, receiver *peer, chunk update.ChunkSet) {
	if pub.isFull() || pub.publication == nil || receiver.claimed&chunk != 0 {
		return
	}
	receiver.claimed, pub.publication.reserved = receiver.claimed|chunk, pub.publication.reserved|chunk
	for _, p := range pub.fullPeers {
		if !pub.isIdle(now, p) {
			pub.rejectChunks(p, pub.Self, p.offered&chunk&^p.claimed)
		}
	}
}

func (pub *publisher) isIdle(now time.Duration, p *peer) bool {
	return len(p.flight.sentAt) == 0 && now >= p.flight.progressAt+pub.timing.ChunkTimeout()+pub.getSegmentTime()
}
