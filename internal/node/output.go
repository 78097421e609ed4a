package node

import (
	"context"
	cryptorand "crypto/rand"
	"math/rand/v2"

	"github.com/jinhollow/jinhollow/internal/protocol/machine"
	"github.com/jinhollow/jinhollow/internal/protocol/nodepb"
)

// executeOutput sends a machine's output. handleResult runs on the goroutine of each call.
func (n *Node) executeOutput(output machine.Output, handleResult func(machine.CallResult)) {
	for _, request := range output.Neighbors {
		n.host.SetNeighbors(request.Purpose, request.Peers)
	}
	for _, message := range output.Messages {
		if message.Channel == machine.ChannelNode {
			message.Data = n.options.Hooks.alterOutgoing(message.Peer, message.Data, new(nodepb.Message))
		}
		n.host.Send(message.Peer, message.Channel, message.Data)
	}
	for _, call := range output.Calls {
		n.goroutines.Go(func() {
			ctx, cancel := context.WithTimeout(n.ctx, call.Timeout)
			defer cancel()
			response, err := n.host.Call(ctx, call.Peer, call.Channel, call.Request)
			handleResult(machine.CallResult{ID: call.ID, Peer: call.Peer, Response: response, Err: err})
		})
	}
	for _, disconnect := range output.Disconnects {
		n.host.Disconnect(disconnect.Peer, disconnect.Cause)
	}
}

// newRandom returns a generator that peers cannot predict.
func newRandom() *rand.Rand {
	var seed [32]byte
	cryptorand.Read(seed[:])
	return rand.New(rand.NewChaCha8(seed))
}
