package replica

import (
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/catchup"
	"github.com/jinhollow/jinhollow/internal/protocol/gossip"
	"github.com/jinhollow/jinhollow/internal/protocol/machine"
	"github.com/jinhollow/jinhollow/internal/protocol/nodepb"
	"github.com/jinhollow/jinhollow/internal/protocol/resource"
)

// Input is a peer's message, call or reply after a Reader's work on it.
type Input struct {
	Peer    genesis.Participant
	Channel machine.Channel
	// Cost is the work that the Reader has done beyond GetBaseCost.
	Cost int

	data     []byte
	verified *catchup.Input
}

// ExpensiveInputCost allows a peer 32 inputs a second for which the event loop checks a signature or walks the DAG.
const ExpensiveInputCost = resource.MaxCostPerSecond / 32

// minMessageCost stands for the work on a message that does not depend on its length.
const minMessageCost = 256

// GetBaseCost returns the least cost of a message or call, in the unit of resource.Budgets.
func GetBaseCost(channel machine.Channel, byteCount int) int {
	switch channel {
	case machine.ChannelNode, machine.ChannelSync:
		return max(byteCount, catchup.SignatureCost)
	case machine.ChannelSigner, machine.ChannelShares:
		return max(byteCount, ExpensiveInputCost)
	}
	return max(byteCount, minMessageCost)
}

// The channels on which a replica receives.
var (
	MessageChannels = []machine.Channel{
		machine.ChannelGossip, machine.ChannelNode, machine.ChannelSigner, machine.ChannelPayloadControl, machine.ChannelResult,
	}
	CallChannels = []machine.Channel{machine.ChannelSync, machine.ChannelSigner, machine.ChannelShares}
)

// Reader does the work on a peer's input that needs no state but the Store: it verifies and stores certificates, and
// reads the archive. It is safe for concurrent use, so a node runs it on the peer's goroutine. An error from any
// method means that the peer is faulty.
type Reader struct{ Store catchup.Store }

// ReadMessage returns the argument of Replica.Receive.
func (r Reader) ReadMessage(peer genesis.Participant, channel machine.Channel, data []byte) (Input, error) {
	return r.readInput(peer, channel, data, catchup.Server.ReadMessage)
}

// ReadRequest returns the argument of Replica.ServeCall.
func (r Reader) ReadRequest(peer genesis.Participant, channel machine.Channel, data []byte) (Input, error) {
	return r.readInput(peer, channel, data, catchup.Server.ReadRequest)
}

// ReadReply returns the argument of Replica.HandleReply.
func (r Reader) ReadReply(call machine.Call, data []byte) (Input, error) {
	return r.readInput(call.Peer, call.Channel, data, catchup.Server.ReadReply)
}

func (r Reader) readInput(
	peer genesis.Participant, channel machine.Channel, data []byte,
	verify func(catchup.Server, genesis.Participant, []byte) (*catchup.Input, error),
) (input Input, err error) {
	input = Input{Peer: peer, Channel: channel}
	if channel != machine.ChannelNode && channel != machine.ChannelSync {
		input.data = data
	} else if input.verified, err = verify(catchup.Server{Store: r.Store}, peer, data); err == nil {
		input.Cost = input.verified.Cost
	}
	return input, err
}

// Receive takes a neighbour's message.
func (r *Replica) Receive(now time.Duration, input Input) {
	r.recordInput(now)
	if err := r.routeMessage(input); err != nil {
		r.logger.Warn("invalid message", "peer", input.Peer, "channel", input.Channel, "error", err)
		r.ready.Disconnect(input.Peer, err)
	}
}

func (r *Replica) routeMessage(input Input) error {
	switch input.Channel {
	case machine.ChannelGossip:
		number, _ := gossip.PeekRound(input.data)
		if round := r.findGossipRound(number); round != nil {
			err := round.gossip.Receive(r.now, input.Peer, input.data)
			if err != nil {
				r.roster.offenders.MarkInvalid(input.Peer)
			}
			return err
		}
	case machine.ChannelNode:
		r.followChain()
		wasBehindConfig := r.isBehindConfig(input.Peer)
		r.catchUp.Receive(r.now, input.verified)
		r.handleRelayedRecords(input.verified, wasBehindConfig)
	case machine.ChannelSigner:
		return r.signer.Receive(r.now, input.Peer, input.data)
	case machine.ChannelPayloadControl:
		return r.dispersal.Receive(r.now, input.Peer, input.data)
	case machine.ChannelResult:
		return r.aggregation.Receive(r.now, input.Peer, input.data)
	}
	return nil
}

// ServeCall answers a call of any roster member.
func (r *Replica) ServeCall(now time.Duration, input Input) ([]byte, error) {
	r.recordInput(now)
	r.followChain()
	if r.roster.mesh != nil {
		r.roster.offenders.AddCall(now, input.Peer)
	}
	if input.Channel == machine.ChannelSigner {
		// Only a process that has just started makes these calls.
		if r.round != nil && r.round.transfer != nil {
			r.round.transfer.AddRestart(now, input.Peer)
		}
		return r.signer.ServeCall(now, input.Peer, input.data)
	}
	if input.Channel == machine.ChannelShares {
		return r.serveShareCall(input.Peer, input.data)
	}
	return nodepb.Encode(r.catchUp.ServeCall(now, input.verified)), nil
}

// HandleReply takes the outcome of one of Ready.Calls: reply, or the error of the call or of Reader.ReadReply.
func (r *Replica) HandleReply(now time.Duration, call machine.Call, reply Input, err error) {
	if r.now = now; err == nil {
		r.recordInput(now)
	}
	r.followChain()
	switch result := (machine.CallResult{ID: call.ID, Peer: call.Peer, Response: reply.data, Err: err}); call.Channel {
	case machine.ChannelSigner:
		r.signer.HandleCallResult(now, result)
	case machine.ChannelShares:
		r.keyShares.HandleCallResult(now, result)
	default:
		r.catchUp.HandleReply(now, call.ID, call.Peer, reply.verified)
	}
}
