package simulation

import (
	"slices"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
)

// link is one direction of a reliable, ordered connection.
type link struct {
	from, to *node
	reverse  *link
	latency  time.Duration
	// lastArrival keeps messages in order.
	lastArrival time.Duration
	isClosed    bool
}

// networkCut separates the nodes inside from the rest until endAt.
type networkCut struct {
	isInside    []bool
	isBlackhole bool
	endAt       time.Duration
}

func (s *simulation) cutNetwork(nodes []int, isBlackhole bool, duration time.Duration) {
	cut := &networkCut{isInside: make([]bool, len(s.nodes)), isBlackhole: isBlackhole, endAt: s.now + duration}
	for _, index := range nodes {
		cut.isInside[index] = true
	}
	s.cuts = append(s.cuts, cut)
	for _, index := range nodes {
		for _, l := range slices.Clone(s.nodes[index].links) {
			if !isBlackhole && !cut.isInside[l.to.index] {
				s.disconnect(l)
			}
		}
	}
}

// getReachableAt returns when the network next carries a message between two nodes.
func (s *simulation) getReachableAt(first, second *node) time.Duration {
	at := s.now
	for _, cut := range s.cuts {
		if cut.isInside[first.index] != cut.isInside[second.index] {
			at = max(at, cut.endAt)
		}
	}
	return at
}

func (s *simulation) canConnect(first, second *node) bool {
	return first.isRunning() && second.isRunning() && s.getReachableAt(first, second) == s.now
}

func (s *simulation) connect(first, second *node) {
	latency := s.MaxLatency/3 + drawDuration(s.random, s.MaxLatency*2/3)
	forward := &link{from: first, to: second, latency: latency}
	forward.reverse = &link{from: second, to: first, latency: latency, reverse: forward}
	for _, l := range []*link{forward, forward.reverse} {
		l.from.links = append(l.from.links, l)
	}
	for _, l := range []*link{forward, forward.reverse} {
		l.from.execute(func() { l.from.addPeer(l) })
	}
}

func (s *simulation) disconnect(forward *link) {
	for _, l := range []*link{forward, forward.reverse} {
		l.isClosed = true
		l.from.links = slices.DeleteFunc(l.from.links, func(other *link) bool { return other == l })
		s.schedule(0, func() {
			l.from.execute(func() {
				if l.from.protocol != nil && l.from.findLink(l.to.id) == nil {
					l.from.protocol.RemovePeer(s.now, l.to.id)
				}
			})
		})
	}
}

// send runs receive at the other end of l, unless the link closes first.
func (s *simulation) send(l *link, receive func()) {
	arrival := s.getReachableAt(l.from, l.to) + l.latency
	if s.now < s.HealAt && s.random.Float64() < s.DelayProbability {
		arrival += min(drawDuration(s.random, s.MaxExtraDelay), s.HealAt-s.now)
	}
	l.lastArrival = max(l.lastArrival, arrival)
	s.schedule(l.lastArrival-s.now, func() {
		l.to.execute(func() {
			if !l.isClosed {
				receive()
			}
		})
	})
}

func (n *node) findLink(id genesis.Participant) *link {
	for _, l := range n.links {
		if l.to.id == id {
			return l
		}
	}
	return nil
}

// updateLinks dials the neighbours that the Mesh selects, and closes the links that neither end selects.
func (n *node) updateLinks() {
	n.selected, _ = n.mesh.Select(n.now, n.protocol != nil && n.protocol.IsStalled(n.now))
	for _, l := range slices.Clone(n.links) {
		if !slices.Contains(n.selected, l.to.id) && !slices.Contains(l.to.selected, n.id) {
			n.disconnect(l)
		}
	}
	for _, id := range n.selected {
		if other := n.nodes[id]; n.findLink(id) == nil && n.canConnect(n, other) {
			n.connect(n, other)
		}
	}
}
