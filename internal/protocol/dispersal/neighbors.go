package dispersal

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/availability"
	"github.com/jinhollow/jinhollow/internal/protocol/fetch"
	"github.com/jinhollow/jinhollow/internal/protocol/lattice"
	"github.com/jinhollow/jinhollow/internal/protocol/machine"
	"github.com/jinhollow/jinhollow/signing"
)

const (
	// meshRadius is the number of near neighbours on each side of the ring. A long link needs many TCP streams to fill it,
	// whereas the cost of a model below smallParameterCount is the number of messages.
	meshRadius, smallMeshRadius = 12, 5
	smallParameterCount         = 500_000
	// Evenly spaced neighbours give a node coverDepth holders of every stripe, as far as availability.MaxCoverCount allows.
	// A full node with a large model has more, because they carry all traffic across an arc of faulty nodes.
	coverDepth, largeCoverDepth = 2, 4
	minLightNeighbors           = 4
	// A busy holder shares its uplink among some 25 connections, so a stripe that is not a primary one needs sourceCount of its holders
	// as neighbours to arrive nearly as fast as those do. A substitute adds at most maxAddedSources for that (journal/reserve-stripes.md).
	sourceCount, maxAddedSources = 15, 28
	// maxTemporaryNeighbors bounds the neighbours beyond the base ones. A disputed upload in a small network may have twice as many.
	maxTemporaryNeighbors = 4
)

// ListBaseNeighbors returns the full nodes to which self links while nothing fails. They include a primary holder of every stripe.
func ListBaseNeighbors(config *genesis.Config, layout *availability.Layout, self genesis.Participant) []genesis.Participant {
	neighbors, holderCount := listRingNeighbors(config, layout, self), coverDepth
	if coverDepth*layout.GetNodeCount() > layout.GetReplicationFactor()*availability.MaxCoverCount {
		holderCount = 1
	}
	// An order need not be an arc of the ring, and an exempt neighbour holds nothing.
	for stripe := range layout.GetStripeCount() {
		neighbors = appendHolders(neighbors, config, self, layout.GetOrder(stripe)[:layout.GetReplicationFactor()], holderCount)
	}
	if creator, isFull := config.CreatorIndex(self); isFull && layout.IsDrawn() && !layout.IsPrimaryHolder(creator) {
		for stripe := range layout.GetAuditStripes(creator).All() {
			neighbors = appendHolders(neighbors, config, self, layout.GetOrder(stripe)[:layout.GetReplicationFactor()], sourceCount)
		}
	}
	return neighbors
}

// appendHolders extends neighbors until they and self include count of holders, which are creators.
func appendHolders(neighbors []genesis.Participant, config *genesis.Config, self genesis.Participant, holders []genesis.Creator, count int) []genesis.Participant {
	others := slices.DeleteFunc(slices.Clone(holders), func(creator genesis.Creator) bool {
		return config.FullNodes[creator] == self || slices.Contains(neighbors, config.FullNodes[creator])
	})
	for index := range min(count-(len(holders)-len(others)), len(others)) {
		neighbors = append(neighbors, config.FullNodes[others[(int(self)+index)%len(others)]])
	}
	return neighbors
}

// linkToHolders gives the node one working holder of every stripe, and then sourceCount of each of stripes, in turns. A relay
// may have the same failed holders as the lab whose first copy it takes. The sources of earlier calls stay while there is room.
func (h *holders) linkToHolders(stripes availability.StripeSet) {
	m, neighbors := h.machine, slices.Clone(h.machine.base)
	// Sources for a stripe that is nearly complete would displace those of the stripe that the node is fetching.
	stripes &^= h.getWholeStripes(h.selectStoredChunks(h.getChunks(stripes)&^h.primaryChunks, h.labCount*3/4))
	for count, linked := 1, h.Layout.GetStripes(); count <= sourceCount; count, linked = count+1, stripes {
		for stripe := range (linked &^ h.Layout.GetPrimaryStripes(h.creator)).All() {
			holders := slices.Clone(h.Layout.GetOrder(stripe)[:h.Layout.GetReplicationFactor()])
			holders = slices.DeleteFunc(holders, func(creator genesis.Creator) bool { return h.replaced[creator].Contains(stripe) })
			neighbors = appendHolders(neighbors, h.Config, h.Self, holders, count)
		}
	}
	needed := neighbors[len(m.base):min(len(neighbors), len(m.base)+maxAddedSources)]
	if slices.ContainsFunc(needed, func(id genesis.Participant) bool { return !slices.Contains(m.sources, id) }) {
		sources := append(needed, slices.DeleteFunc(m.sources, func(id genesis.Participant) bool { return slices.Contains(needed, id) })...)
		m.sources = sources[:min(len(sources), maxAddedSources)]
		m.requestNeighbors()
	}
}

// listRingNeighbors returns the neighbours that follow from the ring alone (journal/payload-transfer.md).
func listRingNeighbors(config *genesis.Config, layout *availability.Layout, self genesis.Participant) []genesis.Participant {
	var neighbors []genesis.Participant
	addPosition := func(position int) {
		if id := config.FullNodes[layout.GetCreatorAt(position)]; id != self && !slices.Contains(neighbors, id) {
			neighbors = append(neighbors, id)
		}
	}
	nodeCount, depth := layout.GetNodeCount(), layout.GetReplicationFactor()
	creator, isFull := config.CreatorIndex(self)
	if !isFull {
		// Consecutive participants start at consecutive positions, which balances the full nodes' load.
		seed := signing.NewMessage("upload-targets", config.NetworkID).Digest()
		count := min(max((coverDepth*nodeCount-1)/depth+1, minLightNeighbors), availability.MaxCoverCount)
		for index := range count {
			addPosition(int(binary.BigEndian.Uint16(seed[:])) + int(self) + (index*nodeCount+count/2)/count)
		}
		return neighbors
	}
	// Distances apply in both directions, so both ends request each link and neither can refuse it.
	addDistance := func(distance int) {
		addPosition(layout.GetPosition(creator) + distance)
		addPosition(layout.GetPosition(creator) - distance)
	}
	radius, holderCount := meshRadius, largeCoverDepth
	if config.Model.ParameterCount() < smallParameterCount {
		radius, holderCount = smallMeshRadius, coverDepth
	}
	count := min((holderCount*nodeCount-1)/depth+1, availability.MaxCoverCount)
	for index := 1; index <= count/2 && depth < nodeCount; index++ {
		addDistance((index*nodeCount + count/2) / count)
	}
	// The holders of a stripe are an arc of the ring. Quadratic spacing gives it a small diameter with few common factors.
	span, distance := min(depth*7/10, nodeCount/2), 0
	for index := range radius {
		if distance = max(distance+1, 1+span*index*index/(radius*radius)); distance < max(depth, 2) {
			addDistance(distance)
		}
	}
	return neighbors
}

// neighborSet holds the requested and the connected neighbours. The base ones may all be faulty or unreachable, so a
// node rotates temporary ones through the roster while it needs them.
type neighborSet struct {
	base, sources, temporary, connected []genesis.Participant
	requestedAt                         map[genesis.Participant]time.Duration
	config                              *genesis.Config
	rotation                            *fetch.Rotation
	prefersHolder                       bool
}

func (m *Machine) setBaseNeighbors(config *genesis.Config, layout *availability.Layout, self genesis.Participant) {
	if m.config != config {
		m.config, m.rotation = config, fetch.NewRotation(config.FullNodes, m.random)
		m.temporary, m.requestedAt = nil, map[genesis.Participant]time.Duration{}
	} else if !m.isIsolated() {
		m.temporary = nil
	}
	m.base, m.sources = ListBaseNeighbors(config, layout, self), nil
	m.requestNeighbors()
}

func (m *Machine) requestNeighbors() {
	m.ready.RequestNeighbors(machine.PurposePayload, slices.Concat(m.base, m.temporary, m.sources))
}

func (s *neighborSet) countConnected(peers []genesis.Participant) (count int) {
	for _, id := range peers {
		if slices.Contains(s.connected, id) {
			count++
		}
	}
	return count
}

// isIsolated reports whether the node reaches at most a third of its base neighbours.
func (s *neighborSet) isIsolated() bool { return 3*s.countConnected(s.base) <= len(s.base) }

// rotateNeighbors replaces the idle temporary neighbours while the node is isolated, lacks a source or cannot upload.
// Otherwise a lab adds one at doubling intervals, which fetches whatever did not reach the network (journal/payload-transfer.md).
func (r *Round) rotateNeighbors(now time.Duration) {
	m, own := r.machine, r.publisher.publication
	isIsolated, addedCount := m.isIsolated(), 0
	limit := maxTemporaryNeighbors
	// More receivers lower the faulty ones' share of the upload, and the correct ones' reports then reach the threshold.
	if r.publisher.isUploading() && r.publisher.isDisputed() && r.needsCorrectReporter() {
		limit *= 2
	}
	switch {
	case isIsolated || r.deliveries.starvedChunks != 0 || (r.publisher.isUploading() && own.attemptCount > 0):
		addedCount = maxTemporaryNeighbors
	case r.publisher.needsMoreReceivers() && len(m.temporary) < limit:
		addedCount = limit - len(m.temporary)
	case own != nil && now >= own.nextReadBack && !(r.isFull() && r.Consensus.GetResolved().Has(lattice.Slot(r.Self))):
		addedCount, own.nextReadBack = 1, now+2*(now-own.releasedAt)
	default:
		return
	}
	isIdle := func(id genesis.Participant) bool {
		p := r.findPeer(id)
		if p == nil || !p.isOpen {
			return now >= m.requestedAt[id]+min(r.timing.NeighborSetup()+r.timing.ProcessingDelay, 2*r.timing.ChunkTimeout())
		}
		// The acknowledgements of a receiver end with its link.
		if r.publisher.isUploading() && (p.assigned != 0 && p.failureCount == 0 && p.receiverState < receiverSuspect || r.publisher.isReceiving(p)) {
			return false
		}
		isOnlyPath := isIsolated && p.failureCount == 0 && 2*m.countConnected(m.temporary) <= maxTemporaryNeighbors
		return !isOnlyPath && now >= p.activeAt+r.timing.ChunkTimeout()
	}
	isCandidate := func(id genesis.Participant) bool {
		return id != r.Self && r.findPeer(id) == nil && !slices.Contains(m.base, id) && !slices.Contains(m.temporary, id)
	}
	isHolder := func(id genesis.Participant) bool {
		creator, _ := r.Config.CreatorIndex(id)
		return isCandidate(id) && r.getChunks(r.Layout.GetPrimaryStripes(creator))&r.deliveries.starvedChunks != 0
	}
	for range addedCount {
		replaced := slices.IndexFunc(m.temporary, isIdle)
		if len(m.temporary) >= limit && replaced < 0 {
			return
		}
		// Every other one is a primary holder of a missing chunk. The only correct holder may be any node, though.
		id, isFound := genesis.Participant(0), false
		if m.prefersHolder = !m.prefersHolder; m.prefersHolder && r.deliveries.starvedChunks != 0 {
			id, isFound = m.rotation.Next(isHolder)
		}
		if !isFound {
			if id, isFound = m.rotation.Next(isCandidate); !isFound {
				return
			}
		}
		if len(m.temporary) >= limit {
			m.temporary = slices.Delete(m.temporary, replaced, replaced+1)
		}
		m.temporary, m.requestedAt[id] = append(m.temporary, id), now
		m.requestNeighbors()
	}
}
