package localnet

import (
	"cmp"
	"fmt"
	"net"
	"slices"
	"strconv"
	"strings"
)

// Nodes need fixed ports, which stay theirs while they are down. These come in
// blocks below the ephemeral range. A launcher owns a block while it listens on
// the block's first port, so concurrent runs never share one.
const portBlockSize = 32

var defaultPorts = PortRange{10_000, 32_767}

// PortRange includes both ends. The zero value selects defaultPorts.
type PortRange struct{ First, Last int }

// UnmarshalText parses FIRST-LAST.
func (r *PortRange) UnmarshalText(text []byte) error {
	firstText, lastText, _ := strings.Cut(string(text), "-")
	first, firstError := strconv.ParseUint(firstText, 10, 16)
	last, lastError := strconv.ParseUint(lastText, 10, 16)
	if firstError != nil || lastError != nil || first == 0 || first > last {
		return fmt.Errorf("the port range is %q, expected FIRST-LAST with 1 <= FIRST <= LAST <= 65535", text)
	}
	*r = PortRange{int(first), int(last)}
	return nil
}

type portLease struct {
	addresses []string
	// guards listen on the first port of each block.
	guards []net.Listener
}

// leasePorts reserves count free loopback addresses, on other ports than those of peerAddresses.
func leasePorts(ports PortRange, count int, peerAddresses ...string) (*portLease, error) {
	listen := func(port int) (net.Listener, error) {
		if slices.ContainsFunc(peerAddresses, func(address string) bool { return strings.HasSuffix(address, ":"+strconv.Itoa(port)) }) {
			return nil, fmt.Errorf("port %d belongs to a node", port)
		}
		return net.Listen("tcp", formatLoopbackAddress(port))
	}
	lease, ports := &portLease{}, cmp.Or(ports, defaultPorts)
	for first := ports.First; first < ports.Last && len(lease.addresses) < count; first += portBlockSize {
		guard, err := listen(first)
		if err != nil {
			continue
		}
		lease.guards = append(lease.guards, guard)
		for port := first + 1; port < min(first+portBlockSize, ports.Last+1) && len(lease.addresses) < count; port++ {
			if probe, err := listen(port); err == nil {
				probe.Close()
				lease.addresses = append(lease.addresses, formatLoopbackAddress(port))
			}
		}
	}
	if len(lease.addresses) < count {
		lease.release()
		return nil, InputError{fmt.Errorf("found %d free ports from %d to %d, need %d; one port in %d reserves the others", len(lease.addresses), ports.First, ports.Last, count, portBlockSize)}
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
