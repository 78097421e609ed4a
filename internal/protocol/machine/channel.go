package machine

import "fmt"

// Purpose is a reason for two nodes to be neighbours.
type Purpose uint8

const (
	// PurposeGossip links two full nodes that exchange events.
	PurposeGossip Purpose = iota
	// PurposePayload links two nodes that exchange payloads and blobs.
	PurposePayload
	// PurposeLight links a light node to a full node that relays its header and pushes certificates to it.
	PurposeLight

	// PurposeCount is the number of purposes.
	PurposeCount
)

// Channel selects the handler of a message or call, and its traffic counter.
type Channel uint8

const (
	// ChannelGossip carries events and notes.
	ChannelGossip Channel = iota
	// ChannelNode carries status, headers of light nodes and certificates.
	ChannelNode
	// ChannelSync carries catch-up and recovery calls.
	ChannelSync
	// ChannelPayloadControl carries announcements of and requests for pieces.
	ChannelPayloadControl
	// ChannelPayload carries pieces.
	ChannelPayload
	// ChannelBlob carries aggregates, checkpoints and other blobs.
	ChannelBlob
	// ChannelExplain carries a light node's calls for the explanation of a decision.
	ChannelExplain
	// ChannelSigner carries sessions and key checks.
	ChannelSigner
	// ChannelResult carries announcements of the parts of an aggregate.
	ChannelResult
	// ChannelShares carries a lab's calls that deposit its key shares, and that ask what is stored of its update.
	ChannelShares

	// ChannelCount is the number of channels.
	ChannelCount
)

func (c Channel) String() string {
	names := [ChannelCount]string{"gossip", "node", "sync", "payload_control", "payload", "blob", "explain", "signer", "result", "shares"}
	if c >= ChannelCount {
		return fmt.Sprintf("channel(%d)", uint8(c))
	}
	return names[c]
}
