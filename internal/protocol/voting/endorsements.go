package voting

import (
	"github.com/jinhollow/jinhollow/genesis"
	"github.com/jinhollow/jinhollow/internal/protocol/availability"
	"github.com/jinhollow/jinhollow/internal/protocol/dag"
	"github.com/jinhollow/jinhollow/internal/protocol/lattice"
)

// GetApprovalThreshold returns the number of approvals that an accept needs: more than half of the creators.
func GetApprovalThreshold(creatorCount int) int { return creatorCount/2 + 1 }

// findAcceptable returns the slots of candidates for which frontier sees threshold approvals, and enough
// endorsements of every stripe.
func findAcceptable(counter *EndorsementCounter, frontier dag.Frontier, candidates lattice.Bits, threshold int) lattice.Bits {
	acceptable := candidates.Clone()
	if acceptable.IsEmpty() {
		return acceptable
	}
	// Most creators approve all candidates, and need no bit-sliced count.
	approvals := make([]lattice.Counter, len(candidates))
	for _, event := range frontier {
		if approved := event.GetApproved(); approved != nil && candidates.IsSubset(approved) {
			if threshold--; threshold <= 0 {
				break
			}
		} else {
			for index, word := range approved {
				approvals[index].Add(word & candidates[index])
			}
		}
	}
	for index := range acceptable {
		acceptable[index] &= approvals[index].AtLeast(max(threshold, 0))
	}
	if acceptable.IsEmpty() {
		return acceptable
	}
	counter.Load(frontier, acceptable.Clone())
	// A cut that sees another one has only the candidates which that has rejected, mostly for the same stripe.
	stripeCount, firstStripe := counter.layout.GetStripeCount(), counter.lastFailedStripe
	for offset := 0; offset < stripeCount && !acceptable.IsEmpty(); offset++ {
		stripe := (firstStripe + offset) % stripeCount
		if unendorsed := counter.FindUnendorsed(stripe, acceptable); !unendorsed.IsEmpty() {
			acceptable.RemoveAll(unendorsed)
			counter.lastFailedStripe = stripe
		}
	}
	return acceptable
}

// EndorsementCounter applies a Layout's thresholds to the endorsements that one frontier sees.
type EndorsementCounter struct {
	layout     *availability.Layout
	frontier   dag.Frontier
	candidates lattice.Bits
	holders    []holder // by creator
	// endorserCounts holds, by stripe, the number of creators that endorse any participant.
	endorserCounts   [genesis.MaxStripes]int
	misses           *lattice.Tally
	lastFailedStripe int
}

// holder has the stripes for which a creator endorses any participant, and those for which it endorses every candidate.
type holder struct {
	endorsed, complete availability.StripeSet
	// source identifies the immutable result of Event.Endorsements from which they were computed.
	source *dag.Endorsement
}

// NewEndorsementCounter returns a counter that needs Load.
func NewEndorsementCounter(layout *availability.Layout, space *lattice.Space) *EndorsementCounter {
	count := layout.GetNodeCount()
	return &EndorsementCounter{layout: layout, frontier: make(dag.Frontier, count), holders: make([]holder, count), misses: lattice.NewTally(len(space.NewBits()))}
}

// Load prepares c for frontier and subsets of candidates, which must not change afterwards.
// Successive frontiers mostly see the same verdicts, so it keeps the holders that are unchanged.
func (c *EndorsementCounter) Load(frontier dag.Frontier, candidates lattice.Bits) {
	if c.candidates == nil || !candidates.IsSubset(c.candidates) {
		clear(c.holders)
		clear(c.frontier)
		clear(c.endorserCounts[:])
		c.candidates = candidates
	}
	for creator, event := range frontier {
		if event == c.frontier[creator] {
			continue
		}
		c.frontier[creator] = event
		endorsements, previous := event.GetEndorsements(), c.holders[creator]
		current := holder{}
		if len(endorsements) > 0 {
			current.source = &endorsements[0]
		}
		if current.source == previous.source {
			continue
		}
		for _, endorsement := range endorsements {
			current.endorsed |= endorsement.Stripes
			if c.candidates.IsSubset(endorsement.Participants) {
				current.complete |= endorsement.Stripes
			}
		}
		for stripe := range (current.endorsed &^ previous.endorsed).All() {
			c.endorserCounts[stripe]++
		}
		for stripe := range (previous.endorsed &^ current.endorsed).All() {
			c.endorserCounts[stripe]--
		}
		c.holders[creator] = current
	}
}

// FindUnendorsed returns those of slots for which stripe has no depth k at which Threshold(k) of its first k holders endorse.
func (c *EndorsementCounter) FindUnendorsed(stripe int, slots lattice.Bits) lattice.Bits {
	remaining := slots.Clone()
	if c.endorserCounts[stripe] < c.layout.GetThreshold(c.layout.GetMinDepth()) || remaining.IsEmpty() {
		return remaining
	}
	if c.areCompleteHoldersEnough(stripe) {
		clear(remaining)
		return remaining
	}
	c.misses.Reset()
	// The holders that do not endorse are counted, because they are few.
	endorserCount, bestSlack := 0, -1
	for rank, creator := range c.layout.GetOrder(stripe) {
		if holder := c.holders[creator]; holder.endorsed.Contains(stripe) {
			endorserCount++
			if !holder.complete.Contains(stripe) {
				c.misses.AddComplement(c.frontier[creator].GetEndorsed(stripe))
			}
		}
		// A count of misses only grows, so a slot can newly pass only when the slack reaches a new maximum.
		if slack := endorserCount - c.layout.GetThreshold(rank+1); slack > bestSlack {
			bestSlack = slack
			if c.misses.KeepAtLeast(remaining, slack+1); remaining.IsEmpty() {
				break
			}
		}
	}
	return remaining
}

// areCompleteHoldersEnough reports whether the holders that endorse every candidate are enough for stripe. That needs no count by slot.
func (c *EndorsementCounter) areCompleteHoldersEnough(stripe int) bool {
	completeCount, remainingCount := 0, c.endorserCounts[stripe]
	for rank, creator := range c.layout.GetOrder(stripe) {
		if holder := &c.holders[creator]; holder.endorsed.Contains(stripe) {
			if remainingCount--; holder.complete.Contains(stripe) {
				completeCount++
			}
		}
		// Greater depths need no fewer.
		if threshold := c.layout.GetThreshold(rank + 1); completeCount >= threshold || completeCount+remainingCount < threshold && rank >= c.layout.GetMinDepth() {
			return completeCount >= threshold
		}
	}
	return false
}
