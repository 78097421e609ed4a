package dag

import (
	"bytes"
	"slices"

	"github.com/jinhollow/jinhollow/internal/protocol/lattice"
	"github.com/jinhollow/jinhollow/signing"
)

// TicketOutput returns the output of the ticket with the given variant of the seed slot.
func (g *Graph) TicketOutput(variant int) signing.Hash { return g.ticketOutputs[variant] }

// BeatsTicket reports whether view has no ticket, or one whose output is greater than output.
func (g *Graph) BeatsTicket(view *lattice.Vector, output signing.Hash) bool {
	value := view.Get(g.Space.SeedSlot())
	return value.Level != lattice.Accept || bytes.Compare(output[:], g.ticketOutputs[value.Variant][:]) < 0
}

// registerTicket identifies a ticket by its output, because a key has any number of valid proofs of it.
func (g *Graph) registerTicket(output signing.Hash) lattice.Value {
	variant := slices.Index(g.ticketOutputs, output)
	if variant < 0 {
		variant = len(g.ticketOutputs)
		g.ticketOutputs = append(g.ticketOutputs, output)
	}
	return lattice.Value{Level: lattice.Accept, Variant: variant}
}
