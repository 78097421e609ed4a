package linkcheck

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/testing/testnetwork"
	"github.com/jinhollow/jinhollow/internal/transport"
)

// measureWithFailedDial measures one peer, and fails the dial with failedDialNumber. The first is the ping.
func measureWithFailedDial(t *testing.T, failedDialNumber int64, wait time.Duration) (*Report, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	network := testnetwork.New(4, 4)
	var dialCount atomic.Int64
	dialPeer := func(ctx context.Context, id genesis.Participant, _ string) (net.Conn, error) {
		if id != 0 || dialCount.Add(1) == failedDialNumber {
			return nil, errors.New("connection refused")
		}
		return new(net.Dialer).DialContext(ctx, "tcp", listener.Addr().String())
	}
	startHost := func(options transport.Options) *transport.Host {
		options.Config, options.Dial = network.Config, dialPeer
		host, err := transport.NewHost(options)
		if err != nil {
			t.Fatal(err)
		}
		t.Cleanup(func() { host.Close() })
		host.Start()
		return host
	}
	startHost(transport.Options{Key: network.Keys[0], Listener: listener})
	options := Options{Roster: network.Config, Self: 1, PeerCount: 1, Duration: 100 * time.Millisecond, Wait: wait}
	return Measure(t.Context(), startHost(transport.Options{Key: network.Keys[1]}), options)
}

func TestMeasureDeclaresNoCapacityIfEveryUploadFails(t *testing.T) {
	if report, err := measureWithFailedDial(t, 3, 0); err != nil || report.DownloadMbit == 0 || report.CapacityMbit != 0 {
		t.Errorf("the report is %+v, error %v; expected a download and no capacity", report, err)
	}
}

func TestMeasureWaitsForAPeerThatLeavesAfterItsPing(t *testing.T) {
	if report, err := measureWithFailedDial(t, 2, time.Minute); err != nil || report.CapacityMbit == 0 {
		t.Errorf("the report is %+v, error %v; expected a capacity", report, err)
	}
}
