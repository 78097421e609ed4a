package dag

import (
	"slices"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/lattice"
)

// FindRegistration returns the greatest registration of participant in view.
func (g *Graph) FindRegistration(view *lattice.Vector, participant genesis.Participant) (certificate.Registration, bool) {
	if value := view.Get(g.Space.GetSessionSlot(participant)); value.Level == lattice.Accept {
		return g.registrations[participant][value.Variant], true
	}
	return certificate.Registration{}, false
}

// MayCarry reports whether the event after selfParent, which may be nil, is valid with registration. Only a deadline event or a
// cut replaces a lesser one, unless a session replaces the least absence. That bounds those of a chain to four per participant.
func (g *Graph) MayCarry(selfParent *Event, registration certificate.Registration, isDeadlineOrCut bool) bool {
	return selfParent == nil || g.MayReplace(selfParent.View, registration, isDeadlineOrCut)
}

// MayReplace is MayCarry for a self-parent with view. It is not monotonic in view: a session may replace an absence, but not
// the lesser departure.
func (g *Graph) MayReplace(view *lattice.Vector, registration certificate.Registration, isDeadlineOrCut bool) bool {
	seen, isSeen := g.FindRegistration(view, registration.Participant)
	isWithdrawal := registration.NamesSession() && seen.Compare(certificate.NewAbsence(registration.Participant, registration.Round)) == 0
	return !isSeen || (isDeadlineOrCut || isWithdrawal) && registration.Compare(seen) > 0
}

func (g *Graph) registerSession(registration certificate.Registration) lattice.Value {
	known := g.registrations[registration.Participant]
	variant := slices.IndexFunc(known, func(other certificate.Registration) bool { return other.Compare(registration) == 0 })
	if variant < 0 {
		variant, g.registrations[registration.Participant] = len(known), append(known, registration)
	}
	return lattice.Value{Level: lattice.Accept, Variant: variant}
}
