package adversary

import (
	"cmp"
	"slices"
	"time"

	"github.com/jinhollow/jinhollow/internal/protocol/dispersal"
	"github.com/jinhollow/jinhollow/internal/protocol/machine"
	"github.com/jinhollow/jinhollow/internal/testing/localnet/scenario"
)

// defaultRevealSeconds is the time between two reveals of stagger_keys.
const defaultRevealSeconds = 2

// delayedReveals holds the own reveals of a lab of stagger_keys until its turn.
type delayedReveals struct {
	revealAt machine.Deadline
	keys     []dispersal.Key
	output   machine.Output
}

// staggerReveals moves the own reveal out of ready, and back into it once the labs before this one have had their turns.
func (t *Transfer) staggerReveals(ready *dispersal.Ready) {
	index, isActive := t.factory.FindAttack(t.options.Round, scenario.AdversaryStaggerKeys)
	if !isActive {
		return
	}
	delayed, attack := &t.reveals, &t.factory.Scenario.Adversaries[index]
	ready.Reveals = slices.DeleteFunc(ready.Reveals, func(key dispersal.Key) bool {
		if key.Participant == t.options.Self {
			delayed.keys = append(delayed.keys, key)
		}
		return key.Participant == t.options.Self
	})
	for index, outgoing := range ready.Messages {
		if message, err := dispersal.DecodeMessage(outgoing.Data); err == nil && len(message.Reveal) > 0 {
			reveal := dispersal.Message{Round: message.Round, Reveal: machine.Take(&message.Reveal)}
			delayed.output.Send(outgoing.Peer, outgoing.Channel, reveal.Encode())
			ready.Messages[index].Data = message.Encode()
		}
	}
	if len(delayed.keys)+len(delayed.output.Messages) > 0 {
		turn := slices.Index(attack.Nodes.ListBelow(t.factory.Scenario.Labs), t.factory.Node) + 1
		delayed.revealAt.Arm(t.now + time.Duration(float64(turn)*cmp.Or(attack.Factor, defaultRevealSeconds)*float64(time.Second)))
	}
	if delayed.revealAt.Expire(t.now) {
		ready.Reveals = append(ready.Reveals, machine.Take(&delayed.keys)...)
		ready.Messages = append(ready.Messages, machine.Take(&delayed.output).Messages...)
	}
}
