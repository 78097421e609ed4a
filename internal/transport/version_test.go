package transport

import (
	"bytes"
	"log/slog"
	"strings"
	"testing"

	"github.com/jinhollow/jinhollow/genesis"
)

func TestBothEndsReportAnotherProtocolVersion(t *testing.T) {
	c := newCluster(t, 4, 4)
	var log bytes.Buffer
	acceptor := c.startHost(0, func(options *Options) { options.Logger = slog.New(slog.NewTextHandler(&log, nil)) })
	dialer := c.startHost(1, func(options *Options) { options.Listener = nil })
	dialer.tlsConfig.NextProtos = []string{formatALPN(genesis.ProtocolVersion-1, c.Config.NetworkID)}
	for range 3 {
		if _, err := dialer.Call(t.Context(), 0, ChannelSync, nil); err == nil || !strings.Contains(err.Error(), "does not run protocol version") {
			t.Errorf("dial error = %v, expected one that names the protocol version", err)
		}
	}
	acceptor.Close()
	if count := strings.Count(log.String(), "peer_version=3 version=4"); count != 1 {
		t.Errorf("the acceptor logged %d warnings, expected 1:\n%s", count, &log)
	}
}

// Node 1 is of the previous release. It accepts one link and dials the other.
func TestLinkHasTheNewestVersionOfBothEnds(t *testing.T) {
	const previousVersion = genesis.ProtocolVersion - 1
	c := newCluster(t, 4, 4)
	var hosts []*Host
	for index := range 3 {
		host := c.startHost(index)
		host.mutex.Lock()
		config := *host.config
		config.Settings.ProtocolVersion, host.config = previousVersion, &config
		host.mutex.Unlock()
		hosts = append(hosts, host)
	}
	hosts[1].tlsConfig.NextProtos = []string{formatALPN(previousVersion, c.Config.NetworkID)}
	hosts[0].SetNeighbors(PurposeGossip, []genesis.Participant{1, 2})
	hosts[1].SetNeighbors(PurposeGossip, []genesis.Participant{2})
	waitForNeighbors(t, hosts[0], PurposeGossip, 1, 2)
	waitForNeighbors(t, hosts[2], PurposeGossip, 0, 1)
	for _, link := range []struct {
		from, to genesis.Participant
		expected int
	}{{0, 1, previousVersion}, {2, 1, previousVersion}, {0, 2, genesis.ProtocolVersion}, {2, 0, genesis.ProtocolVersion}, {0, 3, 0}} {
		if version := hosts[link.from].GetLinkVersion(link.to); version != link.expected {
			t.Errorf("the link from %d to %d has version %d, expected %d", link.from, link.to, version, link.expected)
		}
	}
}
