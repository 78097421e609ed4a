package voting

import (
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/availability"
	"github.com/jinhollow/jinhollow/internal/protocol/dag"
	"github.com/jinhollow/jinhollow/internal/protocol/lattice"
)

// GetApprovalThreshold returns the number of approvals that an accept needs: more than half of the creators.
func GetApprovalThreshold(creatorCount int) int { return creatorCount/2 + 1 }

// findAcceptable returns the slots of candidates for which frontier sees enough approvals, and enough
// endorsements of every stripe.
func findAcceptable(layout *availability.Layout, frontier dag.Frontier, candidates lattice.Bits) lattice.Bits {
	acceptable := candidates.Clone()
	for index, word := range candidates {
		if word == 0 {
			continue
		}
		var approvals lattice.Counter
		for _, event := range frontier {
			if approved := event.Approved(); approved != nil {
				approvals.Add(approved[index] & word)
			}
		}
		acceptable[index] = approvals.AtLeast(GetApprovalThreshold(len(frontier)))
	}
	if acceptable.IsEmpty() {
		return acceptable
	}
	counter := NewEndorsementCounter(layout, frontier, acceptable)
	for stripe := range layout.Count() {
		acceptable.RemoveAll(counter.FindUnendorsed(stripe, acceptable))
	}
	return acceptable
}

// EndorsementCounter applies a Layout's thresholds to the endorsements that one frontier sees.
type EndorsementCounter struct {
	layout   *availability.Layout
	frontier dag.Frontier
	holders  []holder // by creator
	// endorserCounts holds, by stripe, the number of creators that endorse any participant.
	endorserCounts [genesis.MaxStripes]int
	misses         *lattice.Tally
}

// holder has the stripes for which a creator endorses any participant, and those for which it endorses every candidate.
type holder struct {
	endorsed, complete availability.StripeSet
}

// NewEndorsementCounter returns a counter for subsets of candidates. It is valid until frontier changes.
func NewEndorsementCounter(layout *availability.Layout, frontier dag.Frontier, candidates lattice.Bits) *EndorsementCounter {
	c := &EndorsementCounter{layout: layout, frontier: frontier, holders: make([]holder, len(frontier))}
	c.misses = lattice.NewTally(len(candidates))
	for creator, event := range frontier {
		holder := &c.holders[creator]
		for _, endorsement := range event.Endorsements() {
			holder.endorsed |= endorsement.Stripes
			if candidates.IsSubset(endorsement.Participants) {
				holder.complete |= endorsement.Stripes
			}
		}
		for stripe := range holder.endorsed.All() {
			c.endorserCounts[stripe]++
		}
	}
	return c
}

// FindUnendorsed returns those of slots for which stripe has no depth k at which Threshold(k) of its first k holders endorse.
func (c *EndorsementCounter) FindUnendorsed(stripe int, slots lattice.Bits) lattice.Bits {
	remaining := slots.Clone()
	if c.endorserCounts[stripe] < c.layout.Threshold(c.layout.MinDepth()) || remaining.IsEmpty() {
		return remaining
	}
	c.misses.Reset()
	// The holders that do not endorse are counted, because they are few.
	endorserCount, bestSlack := 0, -1
	for rank, creator := range c.layout.Order(stripe) {
		if holder := c.holders[creator]; holder.endorsed.Contains(stripe) {
			endorserCount++
			if !holder.complete.Contains(stripe) {
				c.misses.AddComplement(c.frontier[creator].Endorsed(stripe))
			}
		}
		// A count of misses only grows, so a slot can newly pass only when the slack reaches a new maximum.
		if slack := endorserCount - c.layout.Threshold(rank+1); slack > bestSlack {
			bestSlack = slack
			if c.misses.KeepAtLeast(remaining, slack+1); remaining.IsEmpty() {
				break
			}
		}
	}
	return remaining
}
