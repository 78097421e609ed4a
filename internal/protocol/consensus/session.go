package consensus

import (
	"fmt"
	"slices"
	"time"

	"github.com/jinhollow/jinhollow/certificate"
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/dag"
	"github.com/jinhollow/jinhollow/internal/protocol/lattice"
)

const (
	// KeptRegistrationCount covers a caller's own registration and the greatest other one.
	KeptRegistrationCount = 2
	// MaxRegistrationRecords bounds the WAL records, and so the fsyncs, that one lab can cause in a round.
	MaxRegistrationRecords = 8
)

// labRegistrations holds the greatest known registrations of one lab, in descending order.
type labRegistrations struct {
	greatest []certificate.Registration
	// recorded holds those that the WAL has.
	recorded []certificate.Registration
	// copyAt is when to carry greatest[0] if no followed event sees any.
	copyAt time.Duration
}

// AddRegistration takes a verified registration of this round from outside the DAG. The next Ready makes it durable.
func (r *Round) AddRegistration(now time.Duration, registration certificate.Registration) error {
	if r.beginInput(now); registration.Round != r.options.Round || !r.config.IsActive(registration.Participant) {
		return fmt.Errorf("round %d takes no registration of participant %d for round %d", r.options.Round, registration.Participant, registration.Round)
	}
	lab := r.outbox.addRegistration(registration, r.outbox.isRestartDuringAbsence(registration))
	if len(lab.recorded) < MaxRegistrationRecords && !slices.Contains(lab.recorded, registration) {
		lab.recorded = append(lab.recorded, registration)
		r.appendRecord(registration.Append([]byte{recordRegistration}))
		r.ready.MustSync = true
	}
	return nil
}

// ListRegistrations returns the greatest known registrations of participant and the first ones of AddRegistration, in descending
// order. Two restarts of one directory would otherwise hide a process that has already resumed the round from its copy.
func (r *Round) ListRegistrations(participant genesis.Participant) []certificate.Registration {
	lab := r.outbox.registrations[participant]
	if lab == nil {
		return nil
	}
	known := slices.Concat(lab.greatest, lab.recorded)
	slices.SortFunc(known, compareDescending)
	return slices.Compact(known)
}

func compareDescending(first, second certificate.Registration) int { return second.Compare(first) }

// isRestartDuringAbsence reports whether registration is the first of a new process whose predecessor is absent. ListRegistrations
// shows that process the absence, which it withdraws with a second registration if it may publish in the round.
func (o *outbox) isRestartDuringAbsence(registration certificate.Registration) bool {
	return o.schedule.absent.Has(lattice.Slot(registration.Participant)) && registration.Session != o.options.Sessions.Get(registration.Participant) &&
		!slices.ContainsFunc(o.registrations[registration.Participant].greatest, func(known certificate.Registration) bool {
			return known.NamesSession() && known.Compare(registration) != 0
		})
}

// addRegistration takes one with a session as the withdrawal of its lab's absence, unless keepsAbsence is true.
func (o *outbox) addRegistration(registration certificate.Registration, keepsAbsence bool) *labRegistrations {
	lab, slot := o.registrations[registration.Participant], lattice.Slot(registration.Participant)
	if lab == nil {
		lab = &labRegistrations{copyAt: o.now + o.getCopyDelay(slot)}
		if o.registrations[registration.Participant] = lab; o.config.Settings.Has(genesis.RuleSessions) {
			o.registered.Add(o.graph.Space.GetSessionSlot(registration.Participant))
		}
	}
	index, isKnown := slices.BinarySearchFunc(lab.greatest, registration, compareDescending)
	if !isKnown {
		lab.greatest = slices.Insert(lab.greatest, index, registration)[:min(len(lab.greatest)+1, KeptRegistrationCount)]
	}
	if registration.NamesSession() && !keepsAbsence && !o.schedule.returned.Has(slot) {
		o.schedule.returned.Add(slot)
		lab.copyAt = o.now + o.getCopyDelay(slot)
	}
	return lab
}

// listDueRegistrations returns those that the next own event carries: all that it would not see, if it is a deadline event
// or a cut, or if the turn of one has come. Each would otherwise take an event of its own.
func (o *outbox) listDueRegistrations(isDeadline, isCut bool) (due []certificate.Registration) {
	isDeadlineOrCut := isDeadline || isCut
	slots, isDue := o.registered, isDeadlineOrCut
	if !isDeadlineOrCut {
		slots = slots.Without(o.followedView.AtLeast(lattice.Accept))
		// A registration that the view already has can be replaced here only if it is an absence.
		for slot := range o.schedule.returned.Intersect(o.schedule.absent).All() {
			slots.Add(o.graph.Space.GetSessionSlot(genesis.Participant(slot)))
		}
	}
	for slot := range slots.All() {
		labSlot := slot - o.graph.Space.GetSessionSlot(0)
		lab := o.registrations[genesis.Participant(labSlot)]
		// A carried session withdraws the absence at all nodes, so one that has kept it waits for the cut.
		if !isCut && lab.greatest[0].NamesSession() && !o.schedule.returned.Has(labSlot) {
			continue
		}
		isNew := o.graph.MayReplace(&o.followedView.Vector, lab.greatest[0], isDeadlineOrCut)
		if isNew && o.graph.MayCarry(o.getOwnTip(), lab.greatest[0], isDeadlineOrCut) {
			due, isDue = append(due, lab.greatest[0]), isDue || o.checkOrArmTimer(lab.copyAt)
		}
	}
	if !isDue {
		return nil
	}
	return due
}

func (o *outbox) fillRegistrations(draft *dag.Draft) {
	due := o.listDueRegistrations(draft.Deadline, draft.Witness)
	draft.Registrations = due[:min(len(due), dag.MaxCarriedItems-len(draft.Headers)-len(draft.Evidence))]
}
