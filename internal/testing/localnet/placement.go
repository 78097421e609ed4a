package localnet

import (
	"errors"
	"fmt"
	"net"
	"slices"
	"strconv"
	"strings"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/testing/localnet/scenario"
)

const (
	// DefaultBasePort is the peer port of a host's first node in a multi-host run.
	DefaultBasePort = 7000
	// documentHostCount bounds the hosts that record whole documents, which are the same on all hosts.
	documentHostCount = 6
)

// Placement spreads a run over several hosts. Every host is given the same
// lists and its own Index. The zero value runs all nodes on this machine.
type Placement struct {
	// Hosts share the full nodes evenly, in contiguous blocks. An entry is HOST
	// or HOST:PORT, and the host's nodes listen on consecutive ports from PORT.
	Hosts []string
	// LightHosts share the light nodes likewise. If it is empty, Hosts do.
	LightHosts []string
	// Index is this host's index in Hosts followed by LightHosts.
	Index int
}

func (p Placement) isMultiHost() bool { return len(p.Hosts)+len(p.LightHosts) > 0 }

// recordsDocuments reports whether this host's record includes the genesis file and the documents.
func (p Placement) recordsDocuments() bool {
	hostCount := max(1, len(p.Hosts)+len(p.LightHosts))
	return p.Index%((hostCount+documentHostCount-1)/documentHostCount) == 0
}

// assignNodes returns this host's nodes and every node's peer address.
func (p Placement) assignNodes(s *scenario.Scenario) (localNodes []int, addresses []string, err error) {
	hosts := slices.Concat(p.Hosts, p.LightHosts)
	if len(p.Hosts) == 0 {
		return nil, nil, errors.New("--light-hosts needs --hosts")
	}
	if p.Index < 0 || p.Index >= len(hosts) {
		return nil, nil, fmt.Errorf("--host-index is %d, expected 0 to %d", p.Index, len(hosts)-1)
	}
	portCounts := make([]int, len(hosts))
	addresses = make([]string, s.Labs)
	for node := range s.Labs {
		host := node * len(p.Hosts) / s.FullNodes
		if lightIndex, lightCount := node-s.FullNodes, s.Labs-s.FullNodes; lightIndex >= 0 && len(p.LightHosts) > 0 {
			host = len(p.Hosts) + lightIndex*len(p.LightHosts)/lightCount
		} else if lightIndex >= 0 {
			host = lightIndex * len(p.Hosts) / lightCount
		}
		if host == p.Index {
			localNodes = append(localNodes, node)
		}
		if !s.IsEverFull(node) {
			continue
		}
		if addresses[node], err = offsetAddress(hosts[host], portCounts[host]); err != nil {
			return nil, nil, err
		}
		if other := slices.Index(addresses, addresses[node]); other != node {
			return nil, nil, fmt.Errorf("nodes %d and %d would both listen on %s", other, node, addresses[node])
		}
		portCounts[host]++
	}
	if len(localNodes) == 0 {
		return nil, nil, fmt.Errorf("host %d gets no node: %d hosts are too many for %d labs with %d full nodes", p.Index, len(hosts), s.Labs, s.FullNodes)
	}
	return localNodes, addresses, nil
}

// offsetAddress returns the address that is offset ports above that of host.
func offsetAddress(host string, offset int) (string, error) {
	if !strings.Contains(host, ":") {
		host = net.JoinHostPort(host, strconv.Itoa(DefaultBasePort))
	}
	if err := genesis.ValidateAddress(host); err != nil {
		return "", err
	}
	name, portText, _ := net.SplitHostPort(host)
	port, _ := strconv.Atoi(portText)
	return net.JoinHostPort(name, strconv.Itoa(port+offset)), nil
}

// getListenAddress returns the address to bind for a node's peer address.
func getListenAddress(address string) string {
	host, port, _ := net.SplitHostPort(address)
	if net.ParseIP(host).IsLoopback() {
		return address
	}
	return net.JoinHostPort("", port)
}
