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
func findAcceptable(counter *cutCounter, frontier dag.Frontier, candidates lattice.Bits, threshold int) lattice.Bits {
	acceptable := candidates.Clone()
	if acceptable.IsEmpty() {
		return acceptable
	}
	counter.removeUnapproved(frontier, acceptable, threshold)
	if acceptable.IsEmpty() {
		return acceptable
	}
	counter.removeUnendorsed(frontier, acceptable)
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
	layout   *availability.Layout
	frontier dag.Frontier
	// endorsedStripes and endorsements hold, by creator, the results of the methods of frontier's events.
	endorsedStripes []availability.StripeSet
	endorsements    [][]dag.Endorsement
	// endorserCounts holds, by stripe, the number of creators that endorse any participant.
	endorserCounts [genesis.MaxStripes]int
	misses         []lattice.Counter // by word of slots
}

// NewEndorsementCounter returns a counter of the empty frontier.
func NewEndorsementCounter(layout *availability.Layout, space *lattice.Space) *EndorsementCounter {
	count := layout.GetNodeCount()
	return &EndorsementCounter{
		layout: layout, frontier: make(dag.Frontier, count), endorsedStripes: make([]availability.StripeSet, count),
		endorsements: make([][]dag.Endorsement, count), misses: make([]lattice.Counter, len(space.NewBits())),
	}
}

// Load makes c count the endorsements of frontier.
func (c *EndorsementCounter) Load(frontier dag.Frontier) {
	for creator, event := range frontier {
		if event != c.frontier[creator] {
			c.loadEvent(creator, event)
		}
	}
}

func (c *EndorsementCounter) loadEvent(creator int, event *dag.Event) {
	previous, current := c.endorsedStripes[creator], event.GetEndorsedStripes()
	for stripe := range (current &^ previous).All() {
		c.endorserCounts[stripe]++
	}
	for stripe := range (previous &^ current).All() {
		c.endorserCounts[stripe]--
	}
	c.frontier[creator], c.endorsedStripes[creator], c.endorsements[creator] = event, current, event.GetEndorsements()
}

// FindUnendorsed returns those of slots for which stripe has no depth k at which Threshold(k) of its first k holders endorse.
func (c *EndorsementCounter) FindUnendorsed(stripe int, slots lattice.Bits) lattice.Bits {
	remaining := slots.Clone()
	if c.endorserCounts[stripe] < c.layout.GetThreshold(c.layout.GetMinDepth()) || remaining.IsEmpty() {
		return remaining
	}
	order, maxSlack := c.layout.GetOrder(stripe), c.findMaxSlack(stripe)
	// The holders that do not endorse are counted, because they are few. open holds the slots that have neither passed nor failed.
	clear(c.misses)
	open, endorserCount, bestSlack, incompleteCount := slots.Clone(), 0, -1, 0
	for open[len(open)-1] == 0 {
		open = open[:len(open)-1]
	}
	for rank := 0; bestSlack < maxSlack; rank++ {
		if creator := order[rank]; c.endorsedStripes[creator].Contains(stripe) {
			endorserCount++
			if countMisses(c.misses, open, dag.FindEndorsed(c.endorsements[creator], stripe)) {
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

// findMaxSlack returns the most by which the endorsers of stripe exceed the threshold of any depth, or -1.
func (c *EndorsementCounter) findMaxSlack(stripe int) int {
	maxSlack, endorserCount := -1, 0
	for rank, creator := range c.layout.GetOrder(stripe) {
		endorserCount += int(c.endorsedStripes[creator] >> stripe & 1)
		threshold := c.layout.GetThreshold(rank + 1)
		// Greater depths need no fewer.
		if maxSlack = max(maxSlack, endorserCount-threshold); c.endorserCounts[stripe]-threshold <= maxSlack && rank >= c.layout.GetMinDepth() {
			break
		}
	}
	return maxSlack
}
