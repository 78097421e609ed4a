package adversary

import (
	"reflect"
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

// deliver gives receiver a message, after the mutator has sampled it.
func (m *mutator) deliver(receiver machine.Receiver, channel machine.Channel, now time.Duration, peer genesis.Participant, data []byte) error {
	m.now = now
	m.observe(sample{Message: machine.Message{Peer: peer, Channel: channel, Data: data}})
	return receiver.Receive(now, peer, data)
}

// alterReady is alterOutput for the Ready of any machine, which embeds a machine.Output.
func alterReady[R any](m *mutator, ready R) R {
	m.alterOutput(reflect.ValueOf(&ready).Elem().FieldByName("Output").Addr().Interface().(*machine.Output))
	return ready
}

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

func (c mutatedCatchUp) GetNextTick() (time.Duration, bool) {
	var next machine.Deadline
	if next.Merge(c.CatchUp.GetNextTick()); len(c.mutator.queue) > 0 {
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
	return s.mutator.deliver(s.Machine, machine.ChannelSigner, now, peer, data)
}

func (s mutatedSigner) ServeCall(now time.Duration, peer genesis.Participant, data []byte) ([]byte, error) {
	s.mutator.observe(sample{machine.Message{Peer: peer, Channel: machine.ChannelSigner, Data: data}, true})
	response, err := s.Machine.ServeCall(now, peer, data)
	return s.mutator.alterSigned(response), err
}

func (s mutatedSigner) Ready() signer.Ready { return alterReady(s.mutator, s.Machine.Ready()) }

type mutatedDispersal struct {
	dispersal.Protocol
	mutator *mutator
}

func (d mutatedDispersal) Receive(now time.Duration, peer genesis.Participant, data []byte) error {
	return d.mutator.deliver(d.Protocol, machine.ChannelPayloadControl, now, peer, data)
}

func (d mutatedDispersal) Ready() dispersal.Ready { return alterReady(d.mutator, d.Protocol.Ready()) }

type mutatedAggregation struct {
	replica.Aggregation
	mutator *mutator
}

func (a mutatedAggregation) Receive(now time.Duration, peer genesis.Participant, data []byte) error {
	return a.mutator.deliver(a.Aggregation, machine.ChannelResult, now, peer, data)
}

func (a mutatedAggregation) Ready() aggregation.Ready {
	return alterReady(a.mutator, a.Aggregation.Ready())
}

type mutatedGossip struct {
	gossip.Protocol
	mutator *mutator
}

func (g mutatedGossip) Receive(now time.Duration, peer genesis.Participant, data []byte) error {
	return g.mutator.deliver(g.Protocol, machine.ChannelGossip, now, peer, data)
}

func (g mutatedGossip) PublishNote(kind gossip.NoteKind, body []byte) error {
	if g.Protocol.PublishNote(kind, g.mutator.alterSigned(body)) != nil {
		return g.Protocol.PublishNote(kind, body)
	}
	return nil
}

func (g mutatedGossip) Ready() gossip.Ready { return alterReady(g.mutator, g.Protocol.Ready()) }

// NewAggregation implements replica.Factory.
func (f *Factory) NewAggregation(options aggregation.Options) replica.Aggregation {
	result := f.DefaultFactory.NewAggregation(options)
	if m := f.getMutator(); m != nil {
		result = mutatedAggregation{result, m}
	}
	return result
}
