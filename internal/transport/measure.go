package transport

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/resource"
	"github.com/jinhollow/jinhollow/internal/transport/tcp"
)

// A connection of kindDownloadTest or kindUploadTest has no frames. After its hello the acceptor sends testAccepted,
// testRefused or testPostponed. Then one end sends filler until the dialer closes, or MaxRateTestDuration has passed.
// kindPing is always refused.
const (
	testAccepted  = 0
	testRefused   = 1
	testPostponed = 2

	// MaxRateTestDuration bounds a RateTest.
	MaxRateTestDuration = 10 * time.Second
	fillerBytes         = 256 << 10

	// A node starts at most maxTestsPerWindow tests, within rateTestWindow of the first, in each rateTestInterval. So they
	// share its link with the payloads for at most 25 s in a row, which is about half of the grace period.
	rateTestWindow    = MaxRateTestDuration * 3 / 2
	rateTestInterval  = 2 * time.Minute
	maxTestsPerWindow = 8
)

// After their bursts, these limits let rate tests use a link for at most 1/30 of the time.
var (
	peerRateTestLimit = resource.Every(10*time.Minute, 6)
	hostRateTestLimit = resource.Every(5*time.Minute, 64)
)

// ErrRateTestRefused reports that the peer has served too many rate tests.
var ErrRateTestRefused = errors.New("the peer has served too many rate tests; try again in 20 minutes")

// ErrRateTestPostponed reports that the peer reserves its link for payloads, because it has just served other rate tests.
var ErrRateTestPostponed = errors.New("the peer has just served other rate tests; try again in 2 minutes")

// testWindow counts the rate tests that a host has accepted since startTime.
type testWindow struct {
	startTime time.Duration
	testCount int
}

// admitTest reports whether a test may start at now, and counts it if so.
func (w *testWindow) admitTest(now time.Duration) bool {
	if w.testCount == 0 || now >= w.startTime+rateTestInterval {
		*w = testWindow{startTime: now}
	}
	if w.testCount == maxTestsPerWindow || now >= w.startTime+rateTestWindow {
		return false
	}
	w.testCount++
	return true
}

// RateTest is a connection that is saturated in one direction until Close.
type RateTest struct{ connection *connection }

// PathState describes the sockets of a RateTest. The fields other than the subflow counts are 0 except on Linux.
type PathState struct {
	MinRoundTrip                    time.Duration
	SentPackets, RetransmittedCount int
	// SubflowCount is below ExpectedSubflowCount if connections failed or an end lacks file descriptors.
	SubflowCount, ExpectedSubflowCount int
}

func (h *Host) dialTest(ctx context.Context, id genesis.Participant, kind connectionKind) (*connection, error) {
	h.mutex.Lock()
	p, err := h.findPeer(id)
	h.mutex.Unlock()
	if err != nil {
		return nil, err
	}
	c, err := h.dial(ctx, p, kind)
	if err == nil {
		_, err = c.exchangeHello(ctx, purposeState{})
	}
	return c, err
}

// Ping checks that the peer has its roster key and accepts this host's.
func (h *Host) Ping(ctx context.Context, id genesis.Participant) error {
	c, err := h.dialTest(ctx, id, kindPing)
	if err == nil {
		c.close(ErrClosed)
	}
	return err
}

// StartRateTest sends to the peer, or makes it send, as a bulk connection would. GetPeerTraffic counts the bytes. It
// leaves the peer's other connections with this key alone, so a second Host may call it beside a running node.
func (h *Host) StartRateTest(ctx context.Context, id genesis.Participant, isUpload bool) (*RateTest, error) {
	kind := kindDownloadTest
	if isUpload {
		kind = kindUploadTest
	}
	c, err := h.dialTest(ctx, id, kind)
	if err != nil {
		return nil, err
	}
	var answer [1]byte
	stop := closeOnTimeout(ctx, c.socket)
	_, err = io.ReadFull(c.stream, answer[:])
	stop()
	if err == nil && answer[0] == testPostponed {
		err = ErrRateTestPostponed
	} else if err == nil && answer[0] != testAccepted {
		err = ErrRateTestRefused
	}
	if err != nil {
		c.close(err)
		return nil, fmt.Errorf("rate test with participant %d: %w", id, err)
	}
	h.openSubflows(c)
	h.goroutines.Go(func() { c.close(c.transferFiller(isUpload)) })
	return &RateTest{c}, nil
}

// Close ends the test. It returns the sockets' last state, and an error if the connection failed before.
func (t *RateTest) Close() (state PathState, err error) {
	c := t.connection
	defer c.close(ErrClosed)
	first, _ := tcp.GetState(c.socket.Conn)
	sockets := []tcp.State{first}
	state.ExpectedSubflowCount = 1
	if c.group != nil {
		sockets = c.group.ListStates()
		c.host.mutex.Lock()
		state.ExpectedSubflowCount = c.host.getSubflowLimit(c.peer)
		c.host.mutex.Unlock()
	}
	state.MinRoundTrip, state.SubflowCount = sockets[0].MinRoundTrip, len(sockets)
	for _, socket := range sockets {
		state.SentPackets += int(socket.SentPackets)
		state.RetransmittedCount += int(socket.RetransmittedCount)
	}
	if c.ctx.Err() != nil {
		err = c.closeError()
	}
	return state, err
}

// admitRateTest returns the answer to a test, and charges it if that is testAccepted. It requires h.mutex.
func (h *Host) admitRateTest(now time.Duration, peerBudget *resource.Bucket) byte {
	if h.rateTestBudget.GetDelay(now, hostRateTestLimit, 1) > 0 || peerBudget.GetDelay(now, peerRateTestLimit, 1) > 0 {
		return testRefused
	}
	if !h.options.ServesOnlyRateTests && !h.rateTestWindow.admitTest(now) {
		return testPostponed
	}
	h.rateTestBudget.Charge(now, hostRateTestLimit, 1)
	peerBudget.Charge(now, peerRateTestLimit, 1)
	return testAccepted
}

// serveRateTest requires h.mutex.
func (h *Host) serveRateTest(c *connection) {
	if previous := c.peer.inboundTest; previous != nil {
		previous.close(errors.New("replaced by a new connection"))
	}
	c.peer.inboundTest = c
	answer := byte(testRefused)
	if c.kind != kindPing {
		answer = h.admitRateTest(h.getUptime(), &c.peer.rateTestBudget)
	}
	h.goroutines.Go(func() {
		defer time.AfterFunc(MaxRateTestDuration, func() { c.close(errors.New("rate test timeout")) }).Stop()
		_, err := c.stream.Write(append(encodeHello(c.kind, purposeState{}), answer))
		if err == nil && answer == testAccepted {
			err = c.transferFiller(c.kind == kindDownloadTest)
		} else if err == nil { // Closing first could discard the answer.
			_, err = c.stream.Read(make([]byte, 1))
		}
		c.close(err)
	})
}

func (c *connection) transferFiller(isSender bool) (err error) {
	filler := make([]byte, fillerBytes)
	for err == nil {
		if isSender {
			c.socket.beginBatch()
			_, err = c.stream.Write(filler)
			err = errors.Join(err, c.socket.endBatch())
		} else {
			_, err = c.stream.Read(filler)
		}
	}
	return err
}
