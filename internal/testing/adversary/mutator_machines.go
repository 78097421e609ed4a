package adversary

import (
	"slices"
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/aggregation"
	"github.com/jinhollow/jinhollow/internal/protocol/catchup"
	"github.com/jinhollow/jinhollow/internal/protocol/dispersal"
	"github.com/jinhollow/jinhollow/internal/protocol/gossip"
	"github.com/jinhollow/jinhollow/internal/protocol/machine"
	"github.com/jinhollow/jinhollow/internal/protocol/nodepb"
	"github.com/jinhollow/jinhollow/internal/protocol/replica"
	"github.com/jinhollow/jinhollow/internal/protocol/signer"
)

// The types of this file connect each machine of a node to its mutator.

// mutatedCatchUp also sends the mutator's samples, because it has every neighbour and runs in every round.
type mutatedCatchUp struct {
	replica.CatchUp
	mutator *mutator
}

func (c mutatedCatchUp) AddPeer(now time.Duration, peer genesis.Participant, purpose machine.Purpose) {
	if !slices.Contains(c.mutator.peers, peer) {
		c.mutator.peers = append(c.mutator.peers, peer)
	}
	c.CatchUp.AddPeer(now, peer, purpose)
}

func (c mutatedCatchUp) RemovePeer(now time.Duration, peer genesis.Participant) {
	c.mutator.peers = slices.DeleteFunc(c.mutator.peers, func(other genesis.Participant) bool { return other == peer })
	c.CatchUp.RemovePeer(now, peer)
}

func (c mutatedCatchUp) ServeCall(now time.Duration, input *catchup.Input) *nodepb.Reply {
	reply, mutated := c.CatchUp.ServeCall(now, input), new(nodepb.Reply)
	if nodepb.Decode(c.mutator.alterSigned(nodepb.Encode(reply)), mutated) != nil {
		return reply
	}
	return mutated
}

func (c mutatedCatchUp) Tick(now time.Duration) {
	c.mutator.now = now
	c.CatchUp.Tick(now)
}

func (c mutatedCatchUp) NextTick() (time.Duration, bool) {
	var next machine.Deadline
	if next.Merge(c.CatchUp.NextTick()); len(c.mutator.queue) > 0 {
		next.Arm(c.mutator.queue[0].at)
	}
	return next.Get()
}

func (c mutatedCatchUp) Ready() catchup.Ready {
	ready := c.CatchUp.Ready()
	c.mutator.alterOutput(&ready.Output)
	c.mutator.appendDueSamples(&ready.Output)
	return ready
}

type mutatedSigner struct {
	signer.Machine
	mutator *mutator
}

func (s mutatedSigner) Receive(now time.Duration, peer genesis.Participant, data []byte) error {
	s.mutator.observeInput(now, peer, machine.ChannelSigner, data)
	return s.Machine.Receive(now, peer, data)
}

func (s mutatedSigner) ServeCall(now time.Duration, peer genesis.Participant, data []byte) ([]byte, error) {
	s.mutator.observe(sample{machine.Message{Peer: peer, Channel: machine.ChannelSigner, Data: data}, true})
	response, err := s.Machine.ServeCall(now, peer, data)
	return s.mutator.alterSigned(response), err
}

func (s mutatedSigner) Ready() signer.Ready {
	ready := s.Machine.Ready()
	s.mutator.alterOutput(&ready.Output)
	return ready
}

type mutatedDispersal struct {
	dispersal.Protocol
	mutator *mutator
}

func (d mutatedDispersal) Receive(now time.Duration, peer genesis.Participant, data []byte) error {
	d.mutator.observeInput(now, peer, machine.ChannelPayloadControl, data)
	return d.Protocol.Receive(now, peer, data)
}

func (d mutatedDispersal) Ready() dispersal.Ready {
	ready := d.Protocol.Ready()
	d.mutator.alterOutput(&ready.Output)
	return ready
}

type mutatedAggregation struct {
	replica.Aggregation
	mutator *mutator
}

func (a mutatedAggregation) Receive(now time.Duration, peer genesis.Participant, data []byte) error {
	a.mutator.observeInput(now, peer, machine.ChannelResult, data)
	return a.Aggregation.Receive(now, peer, data)
}

func (a mutatedAggregation) Ready() aggregation.Ready {
	ready := a.Aggregation.Ready()
	a.mutator.alterOutput(&ready.Output)
	return ready
}

type mutatedGossip struct {
	gossip.Protocol
	mutator *mutator
}

func (g mutatedGossip) Receive(now time.Duration, peer genesis.Participant, data []byte) error {
	g.mutator.observeInput(now, peer, machine.ChannelGossip, data)
	return g.Protocol.Receive(now, peer, data)
}

func (g mutatedGossip) PublishNote(kind gossip.NoteKind, body []byte) error {
	if g.Protocol.PublishNote(kind, g.mutator.alterSigned(body)) != nil {
		return g.Protocol.PublishNote(kind, body)
	}
	return nil
}

func (g mutatedGossip) Ready() gossip.Ready {
	ready := g.Protocol.Ready()
	ready.Messages = slices.DeleteFunc(ready.Messages, func(message gossip.Message) bool {
		return g.mutator.holdBack(machine.Message{Peer: message.Peer, Channel: machine.ChannelGossip, Data: message.Data})
	})
	return ready
}

// NewAggregation implements replica.Factory.
func (f *Factory) NewAggregation(options aggregation.Options) replica.Aggregation {
	result := f.DefaultFactory.NewAggregation(options)
	if m := f.getMutator(); m != nil {
		result = mutatedAggregation{result, m}
	}
	return result
}
