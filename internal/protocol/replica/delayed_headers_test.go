package replica

import (
	"bytes"
	"slices"
	"testing"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/machine"
	"github.com/jinhollow/jinhollow/internal/protocol/nodepb"
)

// TestUplinkForwardsAHeaderWithinTheMarginOfAConfirmation counts a header in DelayedHeaders as forwarded.
func TestDelayedHeaderIsSentToEveryGossipNeighbor(t *testing.T) {
	f := newFixture(t)
	expected := []genesis.Participant{1, 2, 3}
	for _, peer := range expected {
		f.HandleNeighbor(f.now, peer, machine.PurposeGossip, true)
	}
	f.run()
	header := f.signHeader(4)
	f.gossipOutput.DelayedHeaders = []certificate.Header{header}
	f.distributeItems(&f.gossipOutput)
	data := nodepb.Encode(&nodepb.Message{Header: header.Append(nil)})
	var receivers []genesis.Participant
	for _, message := range f.ready.Messages {
		if message.Channel == machine.ChannelNode && bytes.Equal(message.Data, data) {
			receivers = append(receivers, message.Peer)
		}
	}
	if !slices.Equal(receivers, expected) {
		t.Errorf("the header is sent to %v, expected %v", receivers, expected)
	}
}
