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
	// The missing approvals are counted, because they are few.
	misses, approverCount, completeCount := make([]lattice.Counter, len(candidates)), 0, 0
	for creator := 0; creator < len(frontier) && completeCount < threshold; creator++ {
		if approved := frontier[creator].GetApproved(); approved != nil {
			if approverCount++; !countMisses(misses, candidates, approved) {
				completeCount++
			}
		}
	}
	for index := range acceptable {
		acceptable[index] &^= misses[index].AtLeast(max(approverCount-threshold+1, 0))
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

// countMisses increments the counts of those of slots that set lacks, and reports whether there is one.
func countMisses(counts []lattice.Counter, slots, set lattice.Bits) (hasMiss bool) {
	for index, word := range slots {
		if word != 0 && word&^set[index] != 0 {
			counts[index].Add(word &^ set[index])
			hasMiss = true
		}
	}
	return hasMiss
}

// EndorsementCounter applies a Layout's thresholds to the endorsements that one frontier sees.
type EndorsementCounter struct {
	layout     *availability.Layout
	frontier   dag.Frontier
	candidates lattice.Bits
	holders    []holder // by creator
	// endorserCounts holds, by stripe, the number of creators that endorse any participant.
	endorserCounts   [genesis.MaxStripes]int
	misses           []lattice.Counter // by word of slots
	lastFailedStripe int
}

// holder has the stripes for which a creator endorses any participant, and those for which it endorses every candidate.
type holder struct {
	endorsed, complete availability.StripeSet
	// endorsements is the immutable result of Event.GetEndorsements from which they were computed.
	endorsements []dag.Endorsement
}

// NewEndorsementCounter returns a counter that needs Load.
func NewEndorsementCounter(layout *availability.Layout, space *lattice.Space) *EndorsementCounter {
	count := layout.GetNodeCount()
	return &EndorsementCounter{layout: layout, frontier: make(dag.Frontier, count), holders: make([]holder, count), misses: make([]lattice.Counter, len(space.NewBits()))}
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
		if len(endorsements) == len(previous.endorsements) && (len(endorsements) == 0 || &endorsements[0] == &previous.endorsements[0]) {
			continue
		}
		current := holder{endorsements: endorsements}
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
	order := c.layout.GetOrder(stripe)
	maxSlack, areCompleteHoldersEnough := c.findMaxSlack(stripe)
	if areCompleteHoldersEnough {
		clear(remaining)
		return remaining
	}
	// The holders that do not endorse are counted, because they are few. open holds the slots that have neither passed nor failed.
	clear(c.misses)
	open, endorserCount, bestSlack, incompleteCount := slots.Clone(), 0, -1, 0
	for open[len(open)-1] == 0 {
		open = open[:len(open)-1]
	}
	for rank := 0; bestSlack < maxSlack; rank++ {
		if holder := &c.holders[order[rank]]; holder.endorsed.Contains(stripe) {
			endorserCount++
			if !holder.complete.Contains(stripe) && countMisses(c.misses, open, dag.FindEndorsed(holder.endorsements, stripe)) {
				if incompleteCount++; incompleteCount%(maxSlack+1) == 0 && !c.dropFailed(open, maxSlack) {
					break
				}
			}
		}
		// A count of misses only grows, so a slot can newly pass only when the slack reaches a new maximum.
		if slack := endorserCount - c.layout.GetThreshold(rank+1); slack > bestSlack {
			bestSlack = slack
			for index, word := range open {
				if word != 0 {
					passed := word &^ c.misses[index].AtLeast(slack+1)
					open[index], remaining[index] = word&^passed, remaining[index]&^passed
				}
			}
			if open.IsEmpty() {
				break
			}
		}
	}
	return remaining
}

// dropFailed removes from slots those with more than maxSlack misses, and reports whether any is left.
func (c *EndorsementCounter) dropFailed(slots lattice.Bits, maxSlack int) bool {
	for index, word := range slots {
		if word != 0 {
			slots[index] &^= c.misses[index].AtLeast(maxSlack + 1)
		}
	}
	return !slots.IsEmpty()
}

// findMaxSlack returns the most by which the endorsers of stripe exceed the threshold of any depth, or -1. It stops early if the
// holders that endorse every candidate are enough, which needs no count by slot.
func (c *EndorsementCounter) findMaxSlack(stripe int) (maxSlack int, areCompleteHoldersEnough bool) {
	maxSlack, endorserCount, completeCount := -1, 0, 0
	for rank, creator := range c.layout.GetOrder(stripe) {
		if holder := &c.holders[creator]; holder.endorsed.Contains(stripe) {
			if endorserCount++; holder.complete.Contains(stripe) {
				completeCount++
			}
		}
		threshold := c.layout.GetThreshold(rank + 1)
		if maxSlack = max(maxSlack, endorserCount-threshold); completeCount >= threshold {
			return maxSlack, true
		}
		// Greater depths need no fewer.
		if c.endorserCounts[stripe]-threshold <= maxSlack && rank >= c.layout.GetMinDepth() {
			break
		}
	}
	return maxSlack, false
}
