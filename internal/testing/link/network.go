// Package link emulates wide-area links around real TCP sockets: propagation
// delay, upload and download caps shared by a node's connections, a
// window per connection, packet loss, and partitions.
//
// The sender applies the upload cap, the window and the delay; the receiver
// applies the download cap. The two share no clock, so they may run on
// different hosts. Loss delays data but does not lower the rate, as with BBR.
// Slow start is not emulated.
package link

import (
	"context"
	"encoding/binary"
	"fmt"
	"net"
	"sync"
	"sync/atomic"
	"time"
)

// Profile describes one node's access link. The zero value imposes no limit.
type Profile struct {
	UploadMbit   float64
	DownloadMbit float64
	// RoundTrip is the node's round-trip time; a pair uses the larger one.
	RoundTrip time.Duration
	// LossPercent is the share of packets that are lost in each direction; a pair uses the larger one.
	LossPercent float64
}

// Partition cuts the local node off from every node that is not in Side.
type Partition struct {
	Side []int
	// OneWay blocks only what the local node sends.
	OneWay bool
}

// partitionState is an immutable snapshot of the partitions in force.
type partitionState struct {
	isSendBlocked    []bool
	isReceiveBlocked []bool
	// replaced is closed when a newer snapshot exists.
	replaced chan struct{}
}

// Network is one node's view of the emulated network.
type Network struct {
	// DialSocket opens the connection that Dial wraps. It is TCP unless a test replaces it before the first Dial.
	DialSocket func(ctx context.Context, network, address string) (net.Conn, error)

	self           int
	profiles       []Profile
	indexByAddress map[string]int
	upload         *shaper
	download       *shaper

	partitionMutex sync.Mutex
	partitionByID  map[int]Partition
	partitionState atomic.Pointer[partitionState]
}

// NewNetwork returns the view of node self. profiles and addresses are indexed
// by node; a node that accepts no connections has an empty address.
func NewNetwork(self int, profiles []Profile, addresses []string) *Network {
	network := &Network{
		DialSocket:     new(net.Dialer).DialContext,
		self:           self,
		profiles:       profiles,
		indexByAddress: make(map[string]int, len(addresses)),
		upload:         newShaper(profiles[self].UploadMbit),
		download:       newShaper(profiles[self].DownloadMbit),
		partitionByID:  map[int]Partition{},
	}
	for index, address := range addresses {
		network.indexByAddress[address] = index
	}
	network.publishPartitionState()
	return network
}

// StartPartition holds all traffic across the partition, as TCP retransmission
// would, until EndPartition is called with the same id. Connections stay open.
func (n *Network) StartPartition(id int, partition Partition) {
	n.partitionMutex.Lock()
	defer n.partitionMutex.Unlock()
	n.partitionByID[id] = partition
	n.publishPartitionState()
}

// EndPartition heals the partition with the given id.
func (n *Network) EndPartition(id int) {
	n.partitionMutex.Lock()
	defer n.partitionMutex.Unlock()
	delete(n.partitionByID, id)
	n.publishPartitionState()
}

func (n *Network) publishPartitionState() {
	nodeCount := len(n.profiles)
	state := &partitionState{
		isSendBlocked:    make([]bool, nodeCount),
		isReceiveBlocked: make([]bool, nodeCount),
		replaced:         make(chan struct{}),
	}
	for _, partition := range n.partitionByID {
		isOnSide := make([]bool, nodeCount)
		for _, index := range partition.Side {
			isOnSide[index] = true
		}
		for index := range nodeCount {
			if !isOnSide[index] {
				state.isSendBlocked[index] = true
				state.isReceiveBlocked[index] = state.isReceiveBlocked[index] || !partition.OneWay
			}
		}
	}
	if previous := n.partitionState.Swap(state); previous != nil {
		close(previous.replaced)
	}
}

func (n *Network) getRoundTrip(peer int) time.Duration {
	return max(n.profiles[n.self].RoundTrip, n.profiles[peer].RoundTrip)
}

// Dial connects to the node that listens on address. It takes one round trip,
// and blocks while a partition separates the two nodes.
func (n *Network) Dial(ctx context.Context, address string) (net.Conn, error) {
	peer, isKnown := n.indexByAddress[address]
	if !isKnown || address == "" {
		return nil, fmt.Errorf("dial %q: address is not part of the emulated network", address)
	}
	for state := n.partitionState.Load(); state.isSendBlocked[peer]; state = n.partitionState.Load() {
		select {
		case <-state.replaced:
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	select {
	case <-time.After(n.getRoundTrip(peer)):
	case <-ctx.Done():
		return nil, ctx.Err()
	}
	socket, err := n.DialSocket(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	// The preamble tells the listener which profile and partitions apply.
	if _, err := socket.Write(binary.BigEndian.AppendUint32(nil, uint32(n.self))); err != nil {
		socket.Close()
		return nil, err
	}
	connection := newConnection(n, socket)
	connection.peerOnce.Do(func() { connection.setPeer(peer) })
	return connection, nil
}

// WrapListener applies the emulation to the connections that inner accepts.
// Their other end must come from a Network's Dial.
func (n *Network) WrapListener(inner net.Listener) net.Listener {
	return &listener{Listener: inner, network: n}
}

type listener struct {
	net.Listener
	network *Network
}

func (l *listener) Accept() (net.Conn, error) {
	socket, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return newConnection(l.network, socket), nil
}
