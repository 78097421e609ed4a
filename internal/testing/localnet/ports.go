package localnet

import (
	"fmt"
	"net"
)

// Nodes need fixed ports, which stay theirs while they are down. These come in
// blocks below the ephemeral range. A launcher owns a block while it listens on
// the block's first port, so concurrent runs never share one.
const (
	firstLeasedPort = 10_000
	lastLeasedPort  = 32_767
	portBlockSize   = 32
)

type portLease struct {
	addresses []string
	// guards listen on the first port of each block.
	guards []net.Listener
}

// leasePorts reserves count free loopback addresses.
func leasePorts(count int) (*portLease, error) {
	lease := &portLease{}
	for first := firstLeasedPort; first+portBlockSize <= lastLeasedPort && len(lease.addresses) < count; first += portBlockSize {
		guard, err := net.Listen("tcp", formatLoopbackAddress(first))
		if err != nil {
			continue
		}
		lease.guards = append(lease.guards, guard)
		for port := first + 1; port < first+portBlockSize && len(lease.addresses) < count; port++ {
			if probe, err := net.Listen("tcp", formatLoopbackAddress(port)); err == nil {
				probe.Close()
				lease.addresses = append(lease.addresses, formatLoopbackAddress(port))
			}
		}
	}
	if len(lease.addresses) < count {
		lease.release()
		return nil, fmt.Errorf("found %d free ports from %d to %d, need %d", len(lease.addresses), firstLeasedPort, lastLeasedPort, count)
	}
	return lease, nil
}

func formatLoopbackAddress(port int) string { return fmt.Sprintf("127.0.0.1:%d", port) }

// takeAddress removes one address from the lease and returns it.
func (l *portLease) takeAddress() string {
	address := l.addresses[0]
	l.addresses = l.addresses[1:]
	return address
}

func (l *portLease) release() {
	for _, guard := range l.guards {
		guard.Close()
	}
}
