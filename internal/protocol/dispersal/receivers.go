package dispersal

import (
	"slices"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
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
// Neighbours that are avoided or have failed rank last, and so, after a failed attempt, do those that may be frozen.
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
			if own.attemptCount > 0 && p.receiverState == receiverTrusted {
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
	isReplacement := pub.isUploading() && pub.publication.attemptCount > 0 && slices.Contains(pub.machine.temporary, opened.id)
	if !isReplacement && !(pub.isUploading() && slices.Contains(pub.machine.base, opened.id)) {
		return
	}
	for _, p := range pub.fullPeers {
		// After a restart the neighbours open one by one, and each would relay all that it was ever assigned.
		if pub.publication.attemptCount == 0 {
			pub.rejectChunks(p, pub.Self, p.assigned&p.offered&^p.claimed)
		}
		p.assigned &= p.claimed
	}
	pub.assignFirstCopies()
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
		if p.receiverState == receiverSlow {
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
