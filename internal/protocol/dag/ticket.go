package dag

import (
	"bytes"
	"slices"

	"github.com/jinhollow/jinhollow/internal/protocol/lattice"
	"github.com/jinhollow/jinhollow/signing"
)

// GetTicketOutput returns the output of the ticket with the given variant of the seed slot.
func (g *Graph) GetTicketOutput(variant int) signing.Hash { return g.ticketOutputs[variant] }

// IsSmallestTicket reports whether view has no ticket, or one whose output is greater than output.
func (g *Graph) IsSmallestTicket(view *lattice.Vector, output signing.Hash) bool {
	value := view.Get(g.Space.GetSeedSlot())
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
