// Package simnet is a deterministic model of hosts and of package transport between them, cheap
// enough for 1,000 full nodes at true size: a packet has a size, and needs no bytes.
//
// Like the emulator of package link, it models each host's upload and download rate, shared fairly among bulk
// connections and with priority for control messages, a window per connection, propagation delay and handshakes.
// Like package transport, it has purposes, neighbour limits, redials and stall timeouts. tcp.go adds slow start and
// packet loss, and shards.go lets a large network use several cores.
package simnet

import (
	"math/rand/v2"
	"slices"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
)

// Network holds the clock and the hosts. Nothing in this package is safe for concurrent use.
type Network struct {
	Clock
	// GetLatency returns the one-way delay between two hosts. The default is half of the larger HostOptions.RoundTrip.
	GetLatency func(from, to *Host) time.Duration
	// DrawExtraDelay, if set, returns a further delay for one packet. Connections stay ordered.
	DrawExtraDelay func() time.Duration

	random *rand.Rand
	hosts  []*Host
	// listeners holds the host that serves each participant's address: the one that started last.
	listeners map[genesis.Participant]*Host
	cuts      []*cut
	heldFlows []*flow
	sharding
}

// New returns a network without hosts.
func New(seed uint64) *Network {
	return &Network{
		GetLatency: func(from, to *Host) time.Duration { return max(from.RoundTrip, to.RoundTrip) / 2 },
		random:     rand.New(rand.NewPCG(seed, 0)),
		listeners:  map[genesis.Participant]*Host{},
	}
}

// CutMode says what happens to the connections across a cut.
type CutMode uint8

// The modes of a cut. None admits a new connection.
const (
	// HoldTraffic holds the traffic, as TCP retransmission does, until the connections time out.
	HoldTraffic CutMode = iota
	// HoldOutbound is HoldTraffic only for what the hosts inside send.
	HoldOutbound
	// CloseConnections closes the connections at once.
	CloseConnections
)

type cut struct {
	isInside, isBridge map[*Host]bool
	mode               CutMode
}

func (c *cut) separates(first, second *Host) bool {
	return c.isInside[first] != c.isInside[second] && !c.isBridge[first] && !c.isBridge[second]
}

func (c *cut) blocks(from, to *Host) bool {
	return c.separates(from, to) && (c.mode != HoldOutbound || c.isInside[from])
}

// Cut separates inside from all other hosts until heal is called. Both sides still reach bridges.
func (n *Network) Cut(inside []*Host, mode CutMode, bridges ...*Host) (heal func()) {
	c := &cut{isInside: map[*Host]bool{}, isBridge: map[*Host]bool{}, mode: mode}
	for _, host := range bridges {
		c.isBridge[host] = true
	}
	for _, host := range inside {
		c.isInside[host] = true
	}
	n.cuts = append(n.cuts, c)
	closeLinks := func() {
		if slices.Contains(n.cuts, c) {
			n.closeEndpoints(func(e *endpoint) bool { return c.separates(e.host, e.remote.host) })
		}
	}
	if mode == CloseConnections {
		closeLinks()
	} else {
		n.Schedule(stallTimeout, closeLinks)
	}
	return func() {
		n.cuts = slices.DeleteFunc(n.cuts, func(other *cut) bool { return other == c })
		n.releaseHeldFlows()
	}
}

func (n *Network) closeEndpoints(isSelected func(*endpoint) bool) {
	for _, host := range n.hosts {
		for _, e := range slices.Clone(host.endpoints) {
			if isSelected(e) {
				e.closeLocally()
			}
		}
	}
}

func (n *Network) isBlocked(from, to *Host) bool {
	for _, c := range n.cuts {
		if c.blocks(from, to) {
			return true
		}
	}
	return to.pauseCount > 0
}

func (n *Network) releaseHeldFlows() {
	flows := n.heldFlows
	n.heldFlows = nil
	for _, f := range flows {
		held := f.held
		f.held = nil
		for _, arrival := range held {
			if !f.holdIfBlocked(arrival) {
				arrival()
			}
		}
	}
}
