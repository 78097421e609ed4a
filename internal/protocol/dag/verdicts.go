package dag

import (
	"errors"
	"fmt"
	"slices"

	"github.com/jinhollow/jinhollow/internal/protocol/availability"
	"github.com/jinhollow/jinhollow/internal/protocol/lattice"
)

// chainVerdicts accumulates the verdicts of an event and its self-ancestors. It is immutable, and a function of the event's hash.
type chainVerdicts struct {
	endorsed                               []Endorsement // with disjoint stripes
	endorsedStripes                        availability.StripeSet
	approved, refused                      lattice.Bits
	endorsingEventCount, verdictEventCount int32
}

var noVerdicts = &chainVerdicts{}

func (e *Event) getVerdicts() *chainVerdicts {
	if e == nil {
		return noVerdicts
	}
	return e.verdicts
}

// extendVerdicts returns the chainVerdicts of c. g.view is the join of all its parents' views.
func (g *Graph) extendVerdicts(selfParent *Event, c *candidate) (*chainVerdicts, error) {
	if len(c.Endorsements)+len(c.Approvals)+len(c.Refusals) == 0 {
		return selfParent.getVerdicts(), nil
	}
	if err := g.checkVerdicts(selfParent, c); err != nil {
		return nil, err
	}
	if c.verdicts == nil {
		c.verdicts = selfParent.getVerdicts().add(&c.Body, g.Space)
	}
	return c.verdicts, nil
}

func (g *Graph) checkVerdicts(selfParent *Event, c *candidate) error {
	if selfParent.GetLayerCount() > 0 {
		return errors.New("a verdict follows the creator's cut")
	}
	if len(c.Endorsements)+len(c.Approvals) > 0 && selfParent.GetEndorsingEventCount() >= MaxEndorsingEvents && c.flags&flagWitness == 0 {
		return fmt.Errorf("the chain exceeds %d events with endorsements", MaxEndorsingEvents)
	}
	seen := slices.Clone(g.view.AtLeast(lattice.Accept))
	for _, header := range c.Headers {
		seen.Add(lattice.Slot(header.Participant))
	}
	for _, evidence := range c.Evidence {
		seen.Add(lattice.Slot(evidence.Participant))
	}
	for _, endorsement := range c.Endorsements {
		if !endorsement.Participants.IsSubset(seen) {
			return errors.New("an endorsement names a participant whose header the event does not see")
		}
	}
	if !c.Approvals.IsSubset(seen) {
		return errors.New("an approval names a participant whose header the event does not see")
	}
	for _, refusal := range c.Refusals {
		if slot := lattice.Slot(refusal.Participant); !seen.Has(slot) || selfParent.GetRefused().Has(slot) {
			return fmt.Errorf("the refusal of participant %d is repeated, or the event does not see its header", slot)
		}
	}
	return nil
}

// add returns the union of v and the verdicts of body.
func (v chainVerdicts) add(body *Body, space *lattice.Space) *chainVerdicts {
	if v.verdictEventCount++; len(body.Endorsements)+len(body.Approvals) > 0 {
		v.endorsingEventCount++
	}
	for _, endorsement := range body.Endorsements {
		v.endorsed, v.endorsedStripes = mergeEndorsement(v.endorsed, endorsement), v.endorsedStripes|endorsement.Stripes
	}
	if body.Approvals != nil {
		v.approved = uniteBits(body.Approvals, v.approved)
	}
	if len(body.Refusals) > 0 {
		refused := space.NewBits()
		for _, refusal := range body.Refusals {
			refused.Add(lattice.Slot(refusal.Participant))
		}
		v.refused = uniteBits(refused, v.refused)
	}
	return &v
}

// uniteBits returns the union of two immutable sets, of which second may be nil.
func uniteBits(first, second lattice.Bits) lattice.Bits {
	if second.IsSubset(first) {
		return first
	}
	union := first.Clone()
	union.AddAll(second)
	return union
}

// AppendEndorsement adds stripes to the entry that has these participants, or appends one.
func AppendEndorsement(entries []Endorsement, stripes availability.StripeSet, participants lattice.Bits) []Endorsement {
	for index := range entries {
		if slices.Equal(entries[index].Participants, participants) {
			entries[index].Stripes |= stripes
			return entries
		}
	}
	return append(entries, Endorsement{stripes, participants})
}

// mergeEndorsement returns the union of added and entries, whose stripes are disjoint, in the same form.
func mergeEndorsement(entries []Endorsement, added Endorsement) []Endorsement {
	merged := make([]Endorsement, 0, len(entries)+1)
	for _, entry := range entries {
		if common := entry.Stripes & added.Stripes; common != 0 {
			merged = AppendEndorsement(merged, common, uniteBits(added.Participants, entry.Participants))
			entry.Stripes, added.Stripes = entry.Stripes&^common, added.Stripes&^common
		}
		if entry.Stripes != 0 {
			merged = append(merged, entry)
		}
	}
	if added.Stripes != 0 {
		merged = AppendEndorsement(merged, added.Stripes, added.Participants)
	}
	return merged
}
