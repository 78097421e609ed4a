package transport

import (
	"bytes"
	"fmt"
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
	if count := strings.Count(log.String(), fmt.Sprintf("peer_version=%d version=%d", genesis.ProtocolVersion-1, genesis.ProtocolVersion)); count != 1 {
		t.Errorf("the acceptor logged %d warnings, expected 1:\n%s", count, &log)
	}
}
