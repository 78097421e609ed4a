package transport

import (
	"crypto/tls"
	"io"
	"net"
	"testing"

	"github.com/jinhollow/jinhollow/internal/transport/tcp"
)

// countJoins opens a group of kind from a participant to participant 0, and adds subflows until one is refused.
func countJoins(t *testing.T, c *cluster, participant int, kind connectionKind) (joinCount int) {
	token := groupToken{byte(participant), byte(kind)}
	dialSubflow := func(preamble byte) net.Conn {
		socket, err := net.Dial("tcp", c.Config.Members[0].Address)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { socket.Close() })
		socket.Write(append([]byte{preamble}, token[:]...))
		return socket
	}
	config, err := newTLSConfig(c.Keys[participant], c.Config.NetworkID)
	if err != nil {
		t.Fatal(err)
	}
	stream := tls.Client(tcp.NewGroup(dialSubflow(preambleGroup)), config)
	t.Cleanup(func() { stream.NetConn().Close() })
	stream.Write(encodeHello(kind, purposeState{requested: 1 << PurposeGossip}))
	if _, _, err := readHello(stream); err != nil {
		t.Fatal(err)
	}
	for ; ; joinCount++ {
		if _, err := io.ReadFull(dialSubflow(preambleJoin), make([]byte, 1)); err != nil {
			return joinCount
		}
	}
}

func TestCallersTakeABoundedNumberOfSubflowsAndNoneFromNeighbors(t *testing.T) {
	c := newCluster(t, 12, 12)
	c.startHost(0, func(options *Options) { options.sweepInterval = handshakeTimeout })
	if count := countJoins(t, c, 1, kindControl) + countJoins(t, c, 1, kindPing); count != 0 {
		t.Errorf("%d subflows joined a control connection and a ping, expected 0", count)
	}
	callerCount := 0
	for participant := 1; participant < 12; participant++ {
		callerCount += countJoins(t, c, participant, kindCall)
	}
	if callerCount < 1 || callerCount > callerSubflowBudget {
		t.Errorf("%d subflows joined call connections, expected 1 to %d", callerCount, callerSubflowBudget)
	}
	if count := countJoins(t, c, 1, kindBulk); count != tcp.MaxSubflows-1 {
		t.Errorf("%d subflows joined the bulk connection of a neighbour, expected %d", count, tcp.MaxSubflows-1)
	}
}
