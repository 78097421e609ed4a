package adversary

import (
	"time"

	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/dispersal"
	"github.com/jinhollow/jinhollow/internal/protocol/lattice"
	"github.com/jinhollow/jinhollow/internal/protocol/machine"
	"github.com/jinhollow/jinhollow/internal/testing/localnet/scenario"
)

// falseProgress is the part of censor that reports progress of every update to all full nodes, every Factor seconds.
type falseProgress struct {
	dispersal.Protocol
	factory *Factory

	options    dispersal.RoundOptions
	interval   time.Duration
	nextReport machine.Deadline
	output     machine.Output
}

// OpenRound implements dispersal.Protocol.
func (p *falseProgress) OpenRound(now time.Duration, options dispersal.RoundOptions) *dispersal.Round {
	p.options, p.interval = options, 0
	if index, isActive := p.factory.FindAttack(options.Round, scenario.AdversaryCensor); isActive {
		p.interval = time.Duration(p.factory.Scenario.Adversaries[index].Factor * float64(time.Second))
	}
	if p.nextReport.Clear(); p.interval > 0 {
		p.nextReport.Arm(now)
	}
	return p.Protocol.OpenRound(now, options)
}

// GetNextTick implements dispersal.Protocol.
func (p *falseProgress) GetNextTick() (at time.Duration, ok bool) {
	next := p.nextReport
	next.Merge(p.Protocol.GetNextTick())
	return next.Get()
}

// Tick implements dispersal.Protocol.
func (p *falseProgress) Tick(now time.Duration) {
	if p.Protocol.Tick(now); !p.nextReport.Expire(now) {
		return
	}
	p.nextReport.Arm(now + p.interval)
	memberCount := len(p.options.Config.Members)
	everyone := lattice.NewBits(memberCount)
	for slot := range lattice.Slot(memberCount) {
		everyone.Add(slot)
	}
	message := dispersal.Message{Round: p.options.Round, Progress: everyone.AppendBitmap(nil, memberCount)}
	for peer := range genesis.Participant(memberCount) {
		if p.options.Config.IsFull(peer) && peer != p.options.Self {
			p.output.Send(peer, machine.ChannelPayloadControl, message.Encode())
		}
	}
}

// Ready implements dispersal.Protocol.
func (p *falseProgress) Ready() dispersal.Ready {
	ready := p.Protocol.Ready()
	ready.Messages = append(ready.Messages, machine.Take(&p.output).Messages...)
	return ready
}
