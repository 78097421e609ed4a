package node

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/keyshare"
	"github.com/jinhollow/jinhollow/internal/protocol/machine"
	"github.com/jinhollow/jinhollow/internal/protocol/replica"
	"github.com/jinhollow/jinhollow/internal/protocol/resource"
	"github.com/jinhollow/jinhollow/internal/transport"
)

func (n *Node) openNetwork() (err error) {
	n.host, err = transport.NewHost(transport.Options{
		Config: n.GetConfig(), Key: n.options.Key, Listener: n.options.Listener, Dial: n.dial, Logger: n.logger, Trace: n.options.Trace,
	})
	if err != nil {
		return err
	}
	for _, channel := range replica.MessageChannels {
		n.host.Handle(channel, func(ctx context.Context, peer genesis.Participant, data []byte) {
			n.receiveMessage(ctx, peer, channel, data)
		})
	}
	for _, channel := range replica.CallChannels {
		n.host.HandleCall(channel, func(ctx context.Context, peer genesis.Participant, request []byte) ([]byte, error) {
			return n.serveCall(ctx, peer, channel, request)
		})
	}
	for purpose := range machine.PurposeCount {
		n.host.HandleNeighbors(purpose, func(peer genesis.Participant, isUp bool) {
			n.postTask(resource.Sender(peer), 0, func(l *loop) { l.replica.HandleNeighbor(n.now(), peer, purpose, isUp) })
		})
	}
	n.host.Handle(machine.ChannelPayload, n.receivePayload)
	serveBlob := n.options.Factory.NewBlobServer(n.models)
	n.host.HandleCall(machine.ChannelBlob, func(ctx context.Context, peer genesis.Participant, request []byte) ([]byte, error) {
		n.lastBlobRequestTime.Store(int64(n.now()))
		if current := n.snapshot.Load(); current != nil {
			if err := current.BlobAdmission.CheckPeer(n.now(), peer); err != nil {
				return nil, err
			}
		}
		return serveBlob(ctx, peer, request)
	})
	n.host.HandleCall(machine.ChannelExplain, n.serveExplanation)
	n.receiveAnnouncements()
	return nil
}

func (n *Node) getReader() replica.Reader { return replica.Reader{Store: sharedStore{n}} }

// receiveMessage runs on the connection's goroutine, so that signature checks and disk reads for one peer delay only that peer.
func (n *Node) receiveMessage(ctx context.Context, peer genesis.Participant, channel machine.Channel, data []byte) {
	if admitInput(ctx, n.chargePeer, peer, replica.GetBaseCost(channel, len(data))) != nil {
		return // The connection is closed.
	}
	input, err := n.getReader().ReadMessage(peer, channel, data)
	if err != nil {
		n.rejectInput(peer, channel, err)
		return
	}
	if input.Cost > 0 {
		n.chargePeer(peer, input.Cost)
	}
	n.postTask(resource.Sender(peer), len(data), func(l *loop) { l.replica.Receive(n.now(), input) })
}

// receivePayload runs on the connection's goroutine. A message's cost is known only once it is processed.
func (n *Node) receivePayload(ctx context.Context, peer genesis.Participant, message []byte) {
	if waitForBudget(ctx, n.chargePayload(peer, 0, 0)) != nil {
		n.chargePayload(peer, 0, len(message))
		return // The connection is closed.
	}
	usefulBytes, err := n.chunks.ReceiveSegments(peer, message)
	n.chargePayload(peer, usefulBytes, len(message)-usefulBytes)
	if err != nil {
		n.chargePayload(peer, 0, resource.InvalidInputCost)
		n.rejectInput(peer, machine.ChannelPayload, err)
	}
}

func (n *Node) serveCall(ctx context.Context, peer genesis.Participant, channel machine.Channel, request []byte) ([]byte, error) {
	if err := admitInput(ctx, n.chargeCall, peer, replica.GetBaseCost(channel, len(request))); err != nil {
		return nil, err
	}
	input, err := n.getReader().ReadRequest(peer, channel, request)
	if err != nil {
		n.chargeCall(peer, resource.InvalidInputCost)
		return nil, err
	}
	n.chargeCall(peer, input.Cost)
	var syncRegistrations func(now time.Duration) error
	reply, err := callOnLoopFor(ctx, n, resource.Sender(peer), func(l *loop) ([]byte, error) {
		reply, err := l.replica.ServeCall(n.now(), input)
		syncRegistrations = l.replica.PrepareRegistrationSync()
		return reply, err
	})
	if err == nil && channel == machine.ChannelShares && keyshare.IsReceiptRequest(request) {
		return reply, n.chunks.Sync()
	}
	if err != nil || channel != machine.ChannelSigner {
		return reply, err
	}
	return callOnLoopFor(ctx, n, resource.Sender(peer), func(*loop) ([]byte, error) { return reply, syncRegistrations(n.now()) })
}

func (n *Node) receiveReply(call machine.Call, response []byte, err error) {
	var reply replica.Input
	if err == nil {
		if reply, err = n.getReader().ReadReply(call, response); err != nil {
			n.logger.Warn("invalid reply", "peer", call.Peer, "error", truncateError(err))
		}
	}
	n.postTask(resource.Sender(call.Peer), len(response), func(l *loop) { l.replica.HandleReply(n.now(), call, reply, err) })
}

// fetchFromUnknownKey stores the valid certificates of the reply to call. The replica gets none of its other claims.
func (n *Node) fetchFromUnknownKey(ctx context.Context, call machine.Call) {
	response, err := n.host.CallAddress(ctx, call.Peer, call.Request)
	if err == nil {
		_, err = n.getReader().ReadReply(call, response)
	}
	if err != nil {
		n.logger.Debug("no certificates from an unknown key", "peer", call.Peer, "error", truncateError(err))
	}
}

func (n *Node) rejectInput(peer genesis.Participant, channel machine.Channel, cause error) {
	cause = truncateError(cause)
	n.logger.Warn("invalid message", "peer", peer, "channel", channel, "error", cause)
	n.chargePeer(peer, resource.InvalidInputCost)
	n.host.Disconnect(peer, cause)
}

// truncateError bounds the text of an error that may quote a peer's input.
func truncateError(err error) error { return fmt.Errorf("%.1000s", err) }

func (n *Node) sendOutput(output *machine.Output) {
	n.budgets.Lock()
	n.budgets.SetConfig(n.GetConfig())
	n.budgets.ApplyOutput(n.now(), output)
	n.budgets.Unlock()
	for _, request := range output.Neighbors {
		n.host.SetNeighbors(request.Purpose, request.Peers)
	}
	for _, message := range output.Messages {
		n.host.Send(message.Peer, message.Channel, message.Data)
	}
	for _, call := range output.Calls {
		n.goroutines.Go(func() {
			ctx, cancel := context.WithTimeout(n.ctx, call.Timeout)
			defer cancel()
			response, err := n.host.Call(ctx, call.Peer, call.Channel, call.Request)
			if call.AllowsUnknownKey && errors.Is(err, transport.ErrUnknownKey) {
				n.fetchFromUnknownKey(ctx, call)
			}
			n.receiveReply(call, response, err)
		})
	}
	for _, disconnect := range output.Disconnects {
		n.host.Disconnect(disconnect.Peer, disconnect.Cause)
	}
}

// GetTraffic returns the byte counters.
func (n *Node) GetTraffic() Traffic {
	traffic := n.host.GetTraffic()
	return Traffic{
		PayloadReceived: traffic.GetPayloadBytesReceived(), ControlReceived: traffic.GetControlBytesReceived(),
		PayloadSent: traffic.GetPayloadBytesSent(), ControlSent: traffic.WireBytesSent - min(traffic.GetPayloadBytesSent(), traffic.WireBytesSent),
	}
}
