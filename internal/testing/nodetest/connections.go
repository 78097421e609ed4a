package nodetest

import (
	"context"
	"fmt"
	"net"
	"slices"
	"strconv"
	"sync"
	"syscall"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/testing/link"
)

// maxHosts bounds the labs and clones of a network.
const maxHosts = 256

// FormatAddress returns the roster address of the lab with the given index.
func FormatAddress(index int) string { return fmt.Sprintf("127.0.0.1:%d", 1+index) }

// addHost gives lab an access link. Package link knows each host by its index, whatever address it advertises.
func (n *Network) addHost(lab *Lab) *Lab {
	hostNames := make([]string, maxHosts)
	for index := range hostNames {
		hostNames[index] = strconv.Itoa(index)
	}
	lab.network, lab.hostIndex = n, len(n.hosts)
	lab.link = link.NewNetwork(lab.hostIndex, slices.Repeat([]link.Profile{n.linkProfile}, maxHosts), hostNames)
	lab.link.DialSocket = n.connectPipe
	n.hosts = append(n.hosts, lab)
	return lab
}

func (l *Lab) dial(ctx context.Context, _ genesis.Participant, address string) (net.Conn, error) {
	listener := l.network.findListener(func(listener *pipeListener) bool { return listener.address == address })
	if listener == nil {
		return nil, fmt.Errorf("dial %s: %w", address, syscall.ECONNREFUSED)
	}
	return l.link.Dial(ctx, listener.hostName)
}

func (n *Network) findListener(isMatch func(*pipeListener) bool) *pipeListener {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	for _, listener := range n.listeners {
		if isMatch(listener) {
			return listener
		}
	}
	return nil
}

func (n *Network) connectPipe(ctx context.Context, _, hostName string) (net.Conn, error) {
	listener := n.findListener(func(listener *pipeListener) bool { return listener.hostName == hostName })
	if listener == nil {
		return nil, syscall.ECONNREFUSED
	}
	client, server := net.Pipe()
	select {
	case listener.connections <- server:
		return client, nil
	case <-listener.closed:
		return nil, syscall.ECONNREFUSED
	case <-ctx.Done():
		return nil, ctx.Err()
	}
}

// Partition holds all traffic between side and the other hosts until heal is called. Connections stay open.
func (n *Network) Partition(side ...*Lab) (heal func()) {
	var inside, outside []int
	for index := range maxHosts {
		if slices.ContainsFunc(side, func(lab *Lab) bool { return lab.hostIndex == index }) {
			inside = append(inside, index)
		} else {
			outside = append(outside, index)
		}
	}
	n.partitionCount++
	id := n.partitionCount
	for _, lab := range n.hosts {
		if slices.Contains(side, lab) {
			lab.link.StartPartition(id, link.Partition{Side: inside})
		} else {
			lab.link.StartPartition(id, link.Partition{Side: outside})
		}
	}
	return func() {
		for _, lab := range n.hosts {
			lab.link.EndPartition(id)
		}
	}
}

type pipeListener struct {
	address, hostName string
	connections       chan net.Conn
	closed            chan struct{}
	closeOnce         sync.Once
}

func (l *pipeListener) Addr() net.Addr { return &net.TCPAddr{} }

func (l *pipeListener) Close() error {
	l.closeOnce.Do(func() { close(l.closed) })
	return nil
}

func (l *pipeListener) Accept() (net.Conn, error) {
	select {
	case connection := <-l.connections:
		return connection, nil
	case <-l.closed:
		return nil, net.ErrClosed
	}
}
