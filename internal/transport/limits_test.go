package transport

import (
	"bytes"
	"context"
	"io"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/gossip"
)

func TestOversizedMessageClosesTheLink(t *testing.T) {
	first, _ := connectPair(t, PurposeGossip)
	l := getLink(first)
	if first.Send(1, ChannelNode, make([]byte, MaxMessageBytes+1)) || l.control.ctx.Err() == nil {
		t.Error("the message was queued, or the link is open")
	}
}

// getLink returns the link of the first host of connectPair.
func getLink(first *Host) *link {
	first.mutex.Lock()
	defer first.mutex.Unlock()
	return first.links[1]
}

func TestBulkConnectionAcceptsOnlyPayloadMessages(t *testing.T) {
	first, second := connectPair(t, PurposeGossip)
	var isDelivered atomic.Bool
	second.Handle(ChannelNode, func(context.Context, genesis.Participant, []byte) { isDelivered.Store(true) })
	l := getLink(first)
	if err := first.SendBulk(t.Context(), 1, ChannelNode, nil); err != nil {
		t.Fatal(err)
	}
	waitUntil(t, "the link closes or delivers", func() bool { return l.control.ctx.Err() != nil || isDelivered.Load() })
	if isDelivered.Load() {
		t.Error("a message of the node channel was delivered")
	}
}

func TestClosingReleasesAWaitingHandler(t *testing.T) {
	first, second := connectPair(t, PurposeGossip)
	entered, returned := make(chan struct{}), make(chan struct{})
	second.Handle(ChannelGossip, func(ctx context.Context, _ genesis.Participant, _ []byte) {
		close(entered)
		<-ctx.Done()
		close(returned)
	})
	first.Send(1, ChannelGossip, nil)
	<-entered
	second.Disconnect(0, ErrClosed)
	<-returned
}

// A slow host only lengthens the time, so this test cannot fail under load.
func TestUnsolicitedFramesAreThrottled(t *testing.T) {
	for name, flood := range map[string]struct {
		frame frame
		count int
	}{
		"responses": {frame{kind: frameResponse, channel: ChannelSync, body: make([]byte, 1<<20)}, 25},
		"requests":  {frame{kind: frameRequest, channel: ChannelSync, body: make([]byte, MaxRequestBytes)}, 400},
		"purposes":  {frame{kind: framePurposes, body: purposeState{requested: 1 << PurposeGossip}.encode()}, 50},
	} {
		t.Run(name, func(t *testing.T) {
			first, second := connectPair(t, PurposeGossip)
			received := make(chan struct{})
			second.Handle(ChannelPayload, func(context.Context, genesis.Participant, []byte) { close(received) })
			c, err := first.getBulkConnection(t.Context(), 1)
			if err != nil {
				t.Fatal(err)
			}
			if flood.frame.kind == framePurposes {
				c = c.control
			}
			start := time.Now()
			c.mutex.Lock()
			for range flood.count {
				c.appendFrame(flood.frame)
			}
			c.appendFrame(frame{channel: ChannelPayload})
			c.mutex.Unlock()
			<-received
			if elapsed := time.Since(start); elapsed < 400*time.Millisecond {
				t.Errorf("1.5 times the burst was read in %v, expected at least 0.5 s", elapsed)
			}
		})
	}
}

func readFrame(reader io.Reader, header *[frameHeaderBytes]byte, maxBodyBytes int) (frame, error) {
	f, length, err := readFrameHeader(reader, header)
	if err == nil {
		err = f.readBody(reader, length, maxBodyBytes)
	}
	return f, err
}

func TestFrameIsReadAtItsLimitAndRefusedBeyond(t *testing.T) {
	for kind := range frameKindCount {
		limit := MaxRequestBytes
		if kind == frameMessage || kind == frameResponse {
			limit = MaxMessageBytes
		}
		for _, length := range []int{limit, limit + 1} {
			sent := frame{kind: kind, channel: ChannelCount - 1, body: make([]byte, length)}
			reader := bytes.NewReader(append(sent.appendHeader(nil), sent.body...))
			// The body of a refused frame stays unread.
			if _, err := readFrame(reader, new([frameHeaderBytes]byte), MaxMessageBytes); (err == nil) != (length == limit) || err != nil && reader.Len() != length {
				t.Errorf("a frame of kind %d and %d bytes gives error %v, and leaves %d bytes", kind, length, err, reader.Len())
			}
		}
	}
}

func TestGossipKnowsTheLongestStallOfALink(t *testing.T) {
	if stall := stallSweeps * defaultSweepInterval; stall > gossip.MaxLinkStall {
		t.Errorf("a link survives a stall of %v, and gossip allows for %v", stall, gossip.MaxLinkStall)
	}
}
