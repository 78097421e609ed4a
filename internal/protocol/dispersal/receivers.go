package dispersal

import (
	"slices"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/update"
)

// A lab avoids a slow receiver for minAvoidedRounds to twice that. The random span keeps labs from trying it again together.
const minAvoidedRounds = 8

// assignFirstCopies gives each unassigned chunk to the least loaded holder, or else to the neighbour that ranks best.
// Neighbours that are avoided or have failed rank last, and so, after a failed attempt, do those that may be frozen.
func (pub *publisher) assignFirstCopies() {
	own := pub.publication
	unassigned := pub.Geometry.GetAllChunks() &^ own.acknowledged
	for _, p := range pub.fullPeers {
		if !p.hasFailed && !p.isSuspect {
			unassigned &^= p.assigned
		}
	}
	for index := range unassigned.All() {
		var best *peer
		var bestCost float64
		for _, p := range pub.fullPeers {
			if creator, _ := pub.Config.CreatorIndex(p.id); p.isOpen && !p.hasFailed && !p.isSuspect {
				rank := max(pub.Layout.GetRank(index/pub.Geometry.ChunksPerPiece, creator)+1, pub.Layout.GetReplicationFactor())
				// A relay may have declined the first attempt.
				isAvoided := own.attemptCount == 0 && pub.machine.isAvoided(p.id)
				if isAvoided || p.hasEverFailed || (own.attemptCount > 0 && p.lastMessageAt < own.releasedAt) {
					rank += pub.Layout.GetNodeCount()
				}
				// A fast holder passes its first copies on sooner, and serves most other holders if it has the chunks first.
				load := float64(p.assigned.Count()+1) / pub.Config.CapacityMbit(p.id)
				if cost := float64(rank) + load/(load+1); best == nil || cost < bestCost {
					best, bestCost = p, cost
				}
			}
		}
		if best != nil {
			best.assigned |= 1 << index
			best.outbox.FirstCopies |= 1 << index
			pub.offerChunks(best, 1<<index)
		}
	}
}

// reassignUnsentChunks gives a base neighbour that has just opened the round its share. Otherwise the first one to open it
// keeps all chunks, and an attempt with one receiver cannot tell a slow receiver from a slow uplink (journal/fetch-rule.md).
func (pub *publisher) reassignUnsentChunks() {
	for _, p := range pub.fullPeers {
		if !p.hasFailed {
			// After a restart or an outage the neighbours open one by one, and each would fetch all that it was ever assigned.
			pub.withdrawOffers(p, p.assigned)
			p.assigned &= p.sentOwn
		}
	}
	pub.assignFirstCopies()
}

// claimChunk assigns an unclaimed chunk to receiver, which has requested it, and withdraws the other offers of it.
func (pub *publisher) claimChunk(receiver *peer, index int) {
	chunk := pub.publication.unclaimed & (1 << index)
	if chunk == 0 {
		return
	}
	for _, p := range pub.fullPeers {
		// A failed receiver keeps its assignment for markSlowReceivers.
		if pub.withdrawOffers(p, chunk); !p.hasFailed {
			p.assigned &^= chunk
		}
	}
	pub.publication.unclaimed &^= chunk
	receiver.assigned |= chunk
}

// withdrawOffers rejects in advance those of chunks that p has not requested. Otherwise p would back off after a request for each.
func (pub *publisher) withdrawOffers(p *peer, chunks update.ChunkSet) {
	chunks &= p.offered &^ p.sentOwn
	p.offered &^= chunks
	p.outbox.Announcements.removeChunks(pub.Self, chunks)
	if p.outbox.Rejections.Count()+chunks.Count() <= maxPendingChunks {
		p.outbox.Rejections.Add(pub.Self, chunks)
	}
}

// markSlowReceivers finds the receivers of whose first copies the lab sent at least half to another node as well, and twice
// the share of the median receiver. They download or forward too slowly, for whatever reason (journal/source-selection.md).
func (pub *publisher) markSlowReceivers() {
	var sent, resent update.ChunkSet
	for _, p := range pub.fullPeers {
		sent, resent = sent|p.sentOwn, resent|sent&p.sentOwn
	}
	getShare := func(p *peer) float64 {
		return float64((p.firstAssigned & (resent | sent&^p.sentOwn)).Count()) / float64(p.firstAssigned.Count())
	}
	var shares []float64
	for _, p := range pub.fullPeers {
		if p.firstAssigned != 0 {
			shares = append(shares, getShare(p))
		}
	}
	slices.Sort(shares)
	for _, p := range pub.fullPeers {
		// isSlowReceiver is never cleared, because faulty neighbours can raise the median later.
		p.isSlowReceiver = p.isSlowReceiver || p.firstAssigned != 0 && getShare(p) >= max(0.5, 2*shares[(len(shares)-1)/2])
		// One faulty neighbour can raise all shares, so that case has no effect beyond a further upload in this round.
		p.isSuspect = p.isSuspect || p.isSlowReceiver || len(shares) > 0 && shares[0] >= 0.5 && (p.firstAssigned != 0 || slices.Contains(pub.machine.base, p.id))
	}
}

func (pub *publisher) avoidSlowReceivers() {
	for _, p := range pub.fullPeers {
		if p.isSlowReceiver {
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
	return m.isAvoided(id) || (p != nil && (p.isSlowReceiver || p.asHolder.hasFailed))
}
